# Intended changes had no upgrade step

**Status:** fixed.

**How it showed.** Independent testers of the operator's tools, the clients and upgrades ran programs that follow the manual of 0.3.0. `operator join` was refused, the chain waited for every node,
a refusal needed its own token, a dry run of a paid request and a late repeat of `rotate-key` exited with 1, and some CSV rows and raw accounts were refused.

**Cause.** Each is the effect of a fix, and the changelog had no entry for it yet.

**Fix.** The changelog has a step for each. No test covers a changelog.
