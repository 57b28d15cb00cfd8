# Encoding, hashing and the signature rule

## Problem

About a hundred records need a canonical binary form for hashes, signatures, storage and peers, and a strict JSON form
for the API. Every transfer is decoded and hashed by an operator and its members, on two ledgers. Hundreds of JVMs share
a machine in tests, often with only the C1 compiler, so cold cost matters as well as peak cost.

## Binary form

| option | outcome |
| --- | --- |
| Protocol Buffers | Rejected without measuring. One value has many encodings, so signed content needs a second, canonical encoder or the original bytes kept beside it. |
| A hand-written codec per record | Rejected without measuring. Each field would be listed three times, and a field missing from the writer is a field outside the signature. |
| Reflection or generic method handles per field | Rejected without measuring. Boxes every `long` unless the handles are composed, and composition spins several classes per record. |
| **One class generated per record with the JDK's class-file API** | Chosen. About 180 lines, no dependency, no boxing. Generated on first use, so a process pays only for the types that it meets. |

One reflection pass, `Shape`, feeds the binary codec, the JSON codec and `docs/schema.md`, so the three cannot disagree.

Two details guard against hostile input. Checking a list's count against the remaining bytes is not enough, because
nested lists can each claim all of them; the array therefore grows as items arrive. The encoder applies the decoder's
nesting limit and refuses unpaired surrogates, so nothing is stored that would read back differently or not at all.

## JSON form

The plan was a Jackson databind mapper. It would have needed custom modules for decimal-string integers, `kind` without
annotations, required properties derived from `@Nullable`, and a switch for each lenient coercion. Jackson's streaming
parser driven by `Shape` has no leniency to turn off. Databind was not measured.

When `kind` is not the first property, a second parser scans the same bytes ahead. Buffering the object as tokens was
dropped at the design stage: copying a number can turn `1e0` into `1`, which would admit an exponent as an amount.

## Numbers

A signed transfer request: 185 bytes binary, 448 bytes JSON. Temurin 25 on a shared AMD EPYC virtual machine, thread CPU
time, median of five timing loops after three warm-up loops, one process per column. Not JMH; the encode loops under C2
ranged from 134 to 706 ns.

| operation | C2, ns | C1 only, ns | bytes allocated (C2) |
| --- | --- | --- | --- |
| binary encode | 210 | 257 | 232 |
| binary decode | 65 | 261 | 496 |
| JSON write | 2,016 | 7,396 | 2,864 |
| JSON read | 2,616 | 8,720 | 2,776 |
| hash of the request | 261 | 481 | 88 |
| Merkle combine, Corretto | 180 | 247 | 48 |
| Merkle combine, JDK | 187 | 936 | 0 |
| sign | 8,053 | 8,151 | 280 |
| verify | 37,629 | 35,877 | 664 |
| derive a key pair | 7,857 | 8,859 | 784 |

First use in a fresh JVM took 66 to 117 ms for the binary codec, 101 to 148 ms for JSON, and 288 to 490 ms for the first
signature, which loads the provider. The binary codec costs under 1% of a signature check. JSON costs 12% to 45% of one,
which is why the API also offers the binary form.

## SHA-256 provider

The aim was a Merkle combine with no allocation. Only the JDK's digest achieves that, but without C2's intrinsic it is
3.8 times slower than Corretto's, and with it no faster. Corretto was chosen, at 48 short-lived bytes per call.

## Which signatures are valid

Ed25519 libraries disagree on crafted signatures. In a comparison of 64 generated signatures per case, Corretto accepted
17 with a small-order key where BouncyCastle and libsodium accepted none; libsodium alone refused an identity `R`; and
BouncyCastle alone accepted other small-order components in `R`. Replicas that disagree would accuse an honest operator.

The rule is Corretto's cofactorless check, since it was the fastest verifier (30 µs against 47 to 65 µs), plus a refusal
of small-order and non-canonical keys. BouncyCastle's key validation does that for 6 µs and another dependency; comparing
bytes with the five small-order `y` values needs neither. Refusing mixed-order keys costs 59 µs and protects only a key's
own creator, so they stay valid. The 26 vectors in `test-vectors/signatures.json` were computed by a separate
big-integer implementation of the written rule, and the provider agreed on all of them.

The JCA cannot derive a public key from a seed. The JDK's own provider can be made to, but its Ed25519 operations take
about 500 µs, or a quarter of an hour for 2 million wallets. The code calls Corretto's `getPublicKey` by reflection; the
vectors fail if an upgrade removes it.

## Addresses

The bech32m checksum is written here, about 100 lines tested with the BIP-350 vectors. No library was evaluated: the
checksum is not a security primitive, and the wallet SDK should stay small.

## Fuzzing

Jazzer ran for 61 s on each parser, each input read as four types: 1,442,635 binary inputs and 537,218 JSON inputs, with
no finding. It is off in ordinary builds, because its agent instruments and logs every class in the test JVM. Seeded
mutations of every protocol type check the same properties there.
