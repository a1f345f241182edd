# Encrypting the links between ranks

## The problem

0.5.0 encrypts all that passes between machines, and the new runtime must not do less. A rank is also saved whole. So a key in its memory would end up in the store,
and a rollback would use a nonce twice.

## The cipher

| | outcome |
| --- | --- |
| Kernel TLS | The test machine's kernel lacks it, so it cannot be required. |
| The `cryptography` package's OpenSSL | It exports no symbol. |
| Relaying through the worker's links | A prototype with relays took 62 µs a message, against 8. |
| Our own AES | We do not write ciphers. |
| **The libcrypto of Python's `ssl`, by `dlopen`** | Ten functions and no header. Sealing and opening 32 bytes takes 0.4 to 0.5 µs. |

## Keys

The worker derives a key for each placement, and the rank never sees the attempt's secret. We first meant to derive link keys from that alone, with no handshake. But a drain that is
called off makes a second link in the same placement, and the drain needs a handshake anyway. So both ends add a nonce, and no mistake in numbering placements can repeat a key.

A callee that has answered must wait for its caller, even in a drain. A replayed greeting could therefore hold up drains, so greetings are numbered.
A record's size is sent twice, once inverted. The tag covers it already, but a size that had grown would leave the reader waiting, where it should report.

A drain wipes the keys, and the keeper thread scrubs its stack and registers after handshakes. Core dumps of two detached ranks held no key, whether plain, in HMAC's padded
forms or byte-swapped. They held none without the scrub either, with OpenSSL 3.0.19. It stays, since that rests on how one libcrypto was compiled.

## Speed

One way on loopback, on a busy AMD EPYC virtual machine, in GB/s. Ranges of three runs.

| largest record | 64 KiB message | 4 MiB message |
| --- | --- | --- |
| 32 KiB | 1.3 to 1.5 | 1.5 to 1.9 |
| 64 KiB | 1.0 to 1.2 | 1.6 to 2.2 |
| **128 KiB** | 1.0 to 1.4 | 1.4 to 2.3 |
| 256 KiB | 1.0 to 1.3 | 1.8 to 2.0 |

The sizes cannot be told apart here. A prototype without MPI was best at 256 KiB. We took half of that, since a link may hold two such buffers.

The cipher alone does 3.7 to 4.7 GB/s, and plain TCP 4.4 to 6.3. One core does both in turn, so the roofline is 2.2 to 2.9, which that prototype reached. We get about two thirds
of it, and 40% of unencrypted `mpiexec`. That fills a link of 10 Gbit/s from one rank. Decrypting straight into the program's buffer would save a copy, but would show it
bytes before they are checked. The larger gain is a newer OpenSSL: with 4.0 the prototype did 4.9 to 5.6.
