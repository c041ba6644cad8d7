# A missing locale changed the filter of `delete`

**Found by** the independent testers of release 0.6.0 (`missing_locale_corrupts_delete_filter`). With `LC_TIME` set to a locale that
was not installed, `Müller` arrived with U+FFFD, and a `not` filter deleted every document.

**Cause.** The JVM falls back to ASCII if any locale category fails. The launcher checked only `LC_CTYPE`, and nothing checked the
decoded arguments.

**Fix.** The launcher selects `C.UTF-8` whenever `locale` reports an error. Every command refuses an argument with U+FFFD, in any
encoding, which also covers Latin-1 bytes in a UTF-8 locale.

**Cost.** A real U+FFFD needs a JSON escape or `--query-file`.

**Tests.** `LauncherTest.argumentArrivesUnchangedIfOneLocaleIsMissing`, `CommandOutcomeTest.refusesAnArgumentThatTheJvmCouldNotDecode`.
