# A network whose host name ended with a dot never started

**Found by** two independent testers, of the clients and of the operator's tools.

**How it showed.** `genesis` accepted `d.test.`, as `dig` prints it. No TLS handshake with that node succeeded, so the chain never signed a block.

**Cause.** A TLS server name has no final dot, and Java refuses one.

**Fix.** `genesis` and `--api-url` remove the dot.

**Test.** A case of `invalidOperatorArgumentsExitWithTheUsageCode`, in which both forms are one host.
