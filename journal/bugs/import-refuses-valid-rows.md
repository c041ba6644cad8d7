# Two kinds of valid row were refused

**Found by** the independent tester of the clients. Under `id,text,language,format`, a row in the language `id` and the format `text` was taken
for a header. A JSON row whose only text column was inside `attributes` had no text.

**Cause.** Two column names in any cells counted as a header. The check for a text looked only at top-level fields.

**Fix.** If neither the id's cell nor the previous id suggests a header, most cells must be column names. The check includes `attributes`.

**Test.** `InputFormatsTest`.

**Cost.** Among ids without digits, a concatenated file whose header moves the id and shares at most half of the names is read as rows.
