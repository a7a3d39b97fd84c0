# A client without a login made the logins of others fail

**Found by** a model-run review of access, and shown on three nodes.

**How it showed.** While 45 connections from one address sent wrong passwords, a right one from another address got `Overloaded`.

**Cause.** Three resources served whoever came first: the queue of 32 hashes, the memory for partial frames before the login, and the port's connections.

**Fix.** The queue runs first the address with the fewest pending and mismatched checks, and when full refuses the one that would run last. `admin`, whose hash is fast, has its own queue. A frame of
up to 2 KiB needs no reservation before the login. At `client.max_connections`, the oldest connection without a login gives way to a new one.

**Failed attempt.** Doing the same at the limit of descriptors let clients take those of the admin port, which `OpenFileLimitTest` caught. That limit goes by a socket's number, so each eviction freed a low
number for one more client.

**Second fix,** for clients that share an address. Within an address, the queue ranks role names in the same way. At `client.max_connections_per_address`, that address's oldest
connection without a login gives way. At the limit of descriptors, the older half of all such connections do, and the new socket's number may exceed the clients' share by at most 2% of the limit.

**Third fix,** for guesses at the client's role from its address. A client repeats its password, so the retry of a check that the full queue refused precedes others of its rank. A guesser that repeats each guess gains the same.

**What no node can fix.** A right password and a guess look the same until they are hashed. So guesses at the client's role from its own address, or each with a new address or role name, can still delay a role's first
login. A lockout was rejected, since it lets a stranger keep a role out for good.

**Cost.** Up to 2 KiB outside the memory budget for each connection that has not logged in, a second hashing thread, and about 2 MB for the refusals.

**Tests.** `HashQueueTest`, `PasswordAuthenticatorTest`, `FramingTest.acceptsASplitStartupWhileOthersExhaustTheLoginBudget` and `ClientListenerTest.replacesTheOldestConnectionWithoutLoginAtTheLimit`;
`OpenFileLimitTest`. `PasswordAuthenticatorTest.admitsRetryOfLoginBesideGuessesAtItsRoleFromItsAddress` asserts what can be promised for the remaining case, which docs/operate/secure.md states.
