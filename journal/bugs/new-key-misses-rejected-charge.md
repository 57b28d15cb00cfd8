# A payee's new key got `unknown` for a rejected charge of an ended grant

**Found by** a tester, as a lead.

**Cause.** The SDKs find the replaced key's scope by an open grant or an applied request. They ignored every rejection, because any key can save one in a scope of its own.

**Fix.** Only `no_grant` and `expired` can be saved without the grant. Every other rejection now identifies the scope. For those two the new key's status stays `unknown`, and its repeat is rejected with `no_grant`.

**Tests.** `GrantsIT`, `grants.test.ts`.
