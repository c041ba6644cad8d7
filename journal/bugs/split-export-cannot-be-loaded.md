# The manual advised splitting an export, whose parts cannot be loaded

**Found by** the independent tester of the clients (`split_export_cannot_be_loaded`). All parts together were refused as truncated. A middle part alone loaded with exit status 0,
and its versions became attributes.

**Cause.** Only the first line marks an export, and only the last proves it complete. A part without them is plain JSON.

**Fix.** A row of such a part that has a version is [refused](input-skipped-or-misread.md), and both errors say to pass the parts as one input. The manual no longer advises the split.

**Not done.** The parts still do not load as separate arguments. The check of the row count needs them as one stream, which would take one thread as the whole file does.

**Cost.** The refusal of such rows, which used to load.

**Test.** `InputFormatsTest.refusesToStoreTheVersionOfASplitExportAsAnAttribute` failed without the fix.
