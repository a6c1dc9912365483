# An approved earlier build exempted the job's own classes

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** After an edit of the mapper, a labeled name in an unchanged class of the approved fat jar left.
- **Cause:** The job's own jar was recognized by the mapper's hash.
- **Fix:** A job ignores the approval of each jar with a class of its mappers' or reducer's organization. Names survive an edit, and cover the team's other jobs.
- **Test:** `ApprovedCodeTest.classOfAnotherJarOfTheTeamIsChecked`.
- **Cost:** A library of the job's own organization can no longer be approved or declared.
