# The path of a call through a node

## Problem

A leader's core thread decoded every request, hashed it, kept the books of its admission, and encoded all but the smallest answers.
One ledger at 100,000 transfers/s leaves that thread 10 µs per transfer, and execution needs most of them.

## Design

```
API loop:   HttpListener -> WalletApi -> CallAdmission ------------------------------> encoding -> socket
                                              | Mailbox                       Mailbox ^
core loop:                               CallDispatcher -> ReadAuthorizer -> CallHandler -> RequestQueue
                                                                                | ^
verifier threads:                                                      hashing and signature check
```

On a node with `peer_threads` 0 both loops are one, and a mailbox is a direct call.
