# object-keys-leave

- **Found by:** a tester (a model) of ingest and labeling, as a lead.
- **Showed as:** A sensitive field held `{"Drevany": "wife"}`, and the record's note with `Drevany` was not withheld.
- **Cause:** A key was labeled only if it was a code or a capitalized name of several words.
- **Fix:** Every key is an own value, unless it is a property name that starts in lower case or has a digit.
- **Test:** `SpellingTest.labelsTheItemsOfAList`, seen to fail without the fix.
- **Cost:** A key such as `City` withholds the subject's fields with that word.
- **Open** (`OpenBugTest` runs its script): A one-word key stays out of the dictionary, as in JSON Lines, so it may leave in another subject's note. One
  in lower case, such as `drevany`, cannot be distinguished from `name`, and is not labeled.
