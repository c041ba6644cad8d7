# Backslash escapes in tab-separated files

By default, `import` read the output of `mysql --batch` with `\n` as text, so `first\nsecond` was indexed as `first` and `nsecond`.

The writer cannot be recognized: the file has no signature, and `C:\new` is valid output of both `mysql` and a spreadsheet. Decoding by default
would silently damage such paths. The ambiguity can be recognized, though. `mysql` and PostgreSQL's `COPY` never write a lone backslash, or a tab
or line feed inside a cell. So the first row with any of these three characters decides: if it has only valid escapes, the default refuses the
file and names both options; otherwise backslashes are text. The input is a stream, so later rows are not consulted.

The cost is one more option for a spreadsheet whose first backslash is that of `C:\temp`. Files with other delimiters are not checked.
