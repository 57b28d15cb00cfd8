# A refund above its payment got 400

**Found by** a tester's script `gateway-excess-refund-gets-400`.

**How it showed.** The manual promises 409, also for a used key with another body.

**Cause.** The SDK refuses the amount as an invalid argument.

**Fix.** The gateway compares it with the credit first. It also accepts the scheme `bearer` in any case, as does the admin API, and logs no stack trace for the requests that its shutdown ends.

**Tests.** `GatewayIT.commandLineAndGatewayApplyAKeyOnce`, `unwritableCursorStopsNothing`.
