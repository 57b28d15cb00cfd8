# What a command trusts

## Problem

Three defects had one kind: the command acted on input that nothing had authenticated or checked.

| input | effect | how it was missed |
| --- | --- | --- |
| The path in the admin port's answer | `operator backup` deleted that tree, and had sent its token to whoever listened | The port was assumed to be the node's, although backing up a stopped node was supported. No test had another listener. |
| A raw key as a destination | One wrong digit lost the money | Wallet addresses had a checksum, and the help text warned about the rest. |
| Text from nodes in error messages | Control characters reached the terminal | Escaping was applied per call site, and JSON escaping was taken for enough. |

## Decisions

- The command reads the endpoint from the data directory, and only while a process holds that directory's lock. A Unix socket
  would also do, but its path is limited to 108 bytes. This removed the pinned certificate and the default admin port.
- Accounts have a checksummed address. A raw key needs `--raw-account` or the column `public_key`, and must be a curve point,
  which catches about half of all typing errors.
- Results, diagnostics and errors are escaped where they are written, not where they are built.

## TLS for a new network

`genesis` must give working TLS without a public authority. A trust store per client would need JVM options in every
command, node and SDK, so the authority's certificate is in `network.json`, which a client trusts anyway. Its key is
discarded: otherwise its holder could impersonate any site to whoever imports `ca.pem`. So the hosts' certificates cannot be
issued again, and backups include them; the first restored chain in the test failed to start for that reason.
