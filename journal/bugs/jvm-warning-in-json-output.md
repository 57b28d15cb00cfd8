# The output of `--json` could start with a JVM warning

**Status:** fixed

**How it showed.** A tester saw it once from `chain status --json`, in a private PID namespace with a shared `/tmp`.

**Cause.** The JVM logs to standard output by default. Only the commands that use `command.options` redirected that; `chain`, `audit`, `gateway`, `node` and the JVM that prints a node's options did not.

**Fix.** The launcher redirects it for every JVM.

**Test.** `LauncherIT.jvmWarningsStayOutOfStandardOutput` provokes another warning, by a young generation above the maximum heap.
