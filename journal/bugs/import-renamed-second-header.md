# A second header with a renamed id column became a document

**Found by** the independent tester of the write-path fixes. The rows after `ticket_id,text,team,status` had swapped attributes.

**Cause.** `CsvHeader` required the id column's name, or a column name in the id cell.

**Fix.** A row with all the other column names and no digit in its id is refused, if those are at least three, or two after an id
with a digit. With less evidence, a header cannot be told from a row and is still imported.

**Test.** `InputFormatsTest`.

**Cost.** A real row of that form is refused.
