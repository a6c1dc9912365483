# A redeployment locked running nodes out

**Found by** a tester (a model), whose part was the operator's tools. Drivers failed with "UNKNOWN".

**Cause.** `tar` gave the node's private directory to another owner until `chown` ran, and an unreadable revocation list
threw.

**Fix.** The manual extracts as the node's account. For the earlier procedure, the directory is searchable and its
entries private. A process never forgets a revoked number, bears an unreadable list for 5 s, and then answers
`UNAVAILABLE`.

**Test.** `RevocationListTest`, `DeploymentTest`. It was not run without the fix.

**Cost.** A file that an operator adds to a node's directory must be private itself.
