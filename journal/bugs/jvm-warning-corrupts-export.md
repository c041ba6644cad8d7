# A JVM warning preceded the output of `export -`

**Found by** the independent testers of release 0.6.0 (`jvm_warning_corrupts_export`). The result was no longer JSON, and the exit
status was 0.

**Cause.** The JVM logs to standard output by default.

**Fix.** For every command but `node`, the launcher sends the JVM's log and other output to standard error. `-Xlog:disable` would also
have removed a user's log files from `JAVA_TOOL_OPTIONS`.

**Cost.** None.

**Tests.** `LauncherTest.jvmWarningGoesToStandardError`.
