# `import` and `bulk-load` skipped or misread five kinds of input

**Found by** the independent testers of the commands, as leads without scripts. Each command succeeded, and each test failed without its fix.

| Input | Result and cause | Fix | Test |
|---|---|---|---|
| Rows above a CSV header, as after `sort` | Every line there was skipped as a title. | A line with the header's cell count, an id and another value is refused, unless a space follows its first delimiter and not the header's. | `InputFormatsTest.refusesARowAboveTheHeader` |
| `:split` of columns that share a name | Their cells were taken for the elements of a JSON array, and not split. | Each is split. | `InputFormatsTest.splitsTheCellsOfRepeatedColumnsButNoJsonArray` |
| The version `1.1.10` | It has one reading as a date, which does not keep the order of releases. | Three dotted numbers of up to two digits are no version. | `VersionedImportTest.refusesADottedReleaseNumberAsAVersion` |
| A middle part of a split export | Without a header it is plain JSON, so `version` became an attribute. | A row with exactly an export's fields and a `version` needs an option that says what it is. | `InputFormatsTest.refusesToStoreTheVersionOfASplitExportAsAnAttribute` |
| `--replace --text-field subject` over the field `Subject` | Columns match in any letter case, but fields do not, so the load added a second field. | It is refused, with the right name. | `InputFormatsTest.replacementRefusesATextFieldInAnotherLetterCase` |

**Cost.** A title such as `Exported,2026-03-04` above two columns must be removed. A date such as `13.01.10` needs four digits in its year as a version.
