# resumed-cleanup-deletes-other-drivers-upload

- **Found by:** a tester, a model.
- **Showed as:** A recalled first driver deleted the only copy of a later driver's upload or result.
- **Cause:** Its guard knew only its own calls.
- **Fix:** `OtherDrivers` refuses to delete a file of a driver after it whose input is gone, unless another driver wrote that input.
- **Test:** In `ResumeChainTest`, `uploaded` and `computed` failed without the fix.
- **Cost:** Such a driver fails whenever it is recalled.
