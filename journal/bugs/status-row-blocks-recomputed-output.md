# status-row-blocks-recomputed-output

- **Found by:** a tester, a model.
- **Showed as:** With a shared status table, a resume did not compute a deleted intermediate directory again, and refused its corrected reader.
- **Cause, fix, test and cost:** Those of [status-row-skips-subprocess-driver](status-row-skips-subprocess-driver.md). By reading, the refusal remains if the first driver empties the shared table.
