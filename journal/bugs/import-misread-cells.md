# Rare escapes and small Python sets were misread

**Found by** the independent tester of the clients. After a `\v` in `COPY` output, every `\n` and `\N` was stored literally. As lists, `{'vip'}`
kept its quotes and `set()` became an element. The exit status was 0.

**Cause.** `EscapeCheck` knew fewer escapes than the reader, and took `\v` for proof that the file had none. A Python set was recognized only
by the space between two elements.

**Fix.** The check knows `\0`, `\b`, `\f` and `\v`. `set()` is empty. `{'vip'}` is refused, because PostgreSQL means the word with its quotes.

**Tests.** `EscapeCheckTest`, `InputFormatsTest`.

**Cost.** A tab-separated file whose first backslash is that of `C:\bin` needs `--quoting`. A column of Python sets must be saved as lists.
