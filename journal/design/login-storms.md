# Logins by a whole fleet

## Problem

When 10,000 clients opened TLS connections at once, writes of open sessions stalled for 0.57 s. After a restart, the first logins
of 50 roles took 9.7 s, with 39 `Overloaded` and 7 timeouts.

The handshakes had an executor, but BoringSSL delegates only the certificate's selection and signature to it. The key exchange ran
on the shards, and one poll could return thousands of handshakes. Passwords were hashed by one thread, 150 ms each, from a queue of 32.

## Handshakes

| Option | Outcome |
|---|---|
| Limit the handshakes in progress | Rejected: a few clients that send nothing would hold every slot until the login timeout |
| Accept more slowly | Rejected: the kernel's backlog is 4,096, and a dropped SYN costs the client a second |
| Handshakes on the control loop | Rejected: they would delay gossip and metadata |
| A loop of their own, which starts four per millisecond (chosen) | The rate also bounds the `STARTUP` and login frames that reach the shards |

Netty's `FlowControlHandler` cannot hold the first frame while the channel moves to its shard. It lets one message through for
each earlier `read`, so `HandshakeQueue.EarlyInput` does that job.

## Hashes

| Option | Outcome |
|---|---|
| Store the remembered checks across restarts | Rejected: a fast verifier on disk defeats the slow hash |
| Ask a peer that remembers the password | Rejected: it sends passwords between nodes, and fails after a restart of all |
| PBKDF2 with precomputed pads, about twice as fast | Rejected: it would be our own cryptographic code |
| Several threads that each pause after a mismatch | Rejected: guessing would get a quarter of each, or logins would wait for longer pauses |
| Threads on half of the processors; a mismatch leaves one, and each match adds one (chosen) | 50 roles log in within 2.5 s on 8 processors, without an error |

A node with two processors still hashes on one thread, and needs 7.5 s for 50 roles. The queue now holds 128, so none is refused.

## Measurement

`bench/login_storm.py` opens the connections while `tutti bench --window 1s` records the latency of open sessions.
The [worst second](../measurements/headline-at-zolts-rate.md#logins) had a p99 of 8.1 ms.
