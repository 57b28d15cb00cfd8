# Recovery keys by default, and passphrases as bytes

## Rotation

A thief of a wallet without a recovery key could name one. The owner's `rotate-key` then printed that the new key was the only one, and the thief recovered the wallet.

| option | result |
| --- | --- |
| Print the recovery key as a warning | A script still sees success. |
| Let a rotation clear the recovery key | A thief's rotation would clear the owner's. |
| Record the recovery key in the signing key's file | Changes the file format, and says nothing for older files. |
| Fail unless the caller signs with the recovery key or names it (chosen) | The keys are read before and after, because a thief who leads the ledger can name a key just ahead of the rotation. The second read needs the new secret, so the Java method takes a `KeyFile`. |

`wallet create` writes the recovery key beside the signing key, because its arguments are fixed. Until the owner moves it, a thief of the directory has both.
It costs a second request and a rationed key change; a recovery key inside `Open` would avoid both, at the price of a new action and entry.

A repeated `recover` reuses its output file. That file might be an earlier, stolen key, so the command first searches the history for it. A marker file
would be faster, but stays behind after an interruption, and then vouches for a key that has been in use.

## Locales

The JVM decodes arguments and the environment by the locale. The launcher replaced only `C` and `POSIX`; under a locale that is not installed, each
non-ASCII byte of a passphrase became U+FFFD. Such a file did not open elsewhere, and a Cyrillic passphrase was reduced to its length.

The launcher now always sets `C.UTF-8`, passphrases are read as bytes, and anything but UTF-8 is refused. To open older files, a failed passphrase is tried as
ASCII, Latin-1 and the user's charset. Re-encrypting such a file silently was rejected: a mistyped passphrase of equal length opens it too, and would replace the real one.

## Certificates

Apple's platforms refuse a host certificate of more than 825 days if it starts after 1 July 2019. `genesis` discards the authority's key, so a shorter lifetime would stop
every network after 27 months, and keeping the key would let its holder impersonate any host. The certificates start on 1 June 2019 instead, as
[mkcert's once did](https://github.com/FiloSottile/mkcert/issues/174). This was not tested in Safari.
