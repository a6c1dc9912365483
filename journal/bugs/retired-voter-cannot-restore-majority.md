# Three of five coordinators elected nobody

**Found by** a tester (a model), whose part was consensus. Two had been silent, one of them was retired, and then the leader
died.

**Cause.** The retirement left four voters of which one was silent, and those tolerate no failure.

**Fix.** The second silent voter is retired too, and none that another coordinator reaches. A retired voter still cannot vote
before a leader readmits it; forced recovery now covers that.

**Test.** `MembershipRuleTest`, whose method has a new parameter and so was not run without the fix.

**Cost.** Five coordinators with two silent ones run on three voters.
