# Securing the server

## One switch

Separate settings for keystores, truststores, client authentication and admin logins allow many half-secure
configurations. Tutti has one, `security.credentials_directory`, whose content `tutti init` generates. A node's key and
certificate share a file, so that a reload never sees one without the other; the pair is also checked with a signature
before it is used. Reloading compares the files' content every five seconds, which also works when they are symbolic
links that get swapped.

The switch is off by default, since only the operator can generate the credentials. So that this default exposes nothing, a node without
them listens only on loopback. `insecure` lifts that rule for a trusted network.

## Password hashing

PBKDF2 is in the JDK and needs no memory, unlike Argon2, which matters on a node with a 512 MiB heap. Three things keep
its 600,000 iterations away from requests:

- Successful checks are remembered under a keyed hash, and equal concurrent checks are merged. Otherwise 1,000 clients
  that reconnect to a restarted node would need 1,000 slow hashes before it served them.
- The built-in accounts have generated passwords of 192 bits, so their hash has only 1,000 iterations.
- One thread hashes. It first ran at nice 19. On busy machines, other threads at that priority got under one second of
  CPU in four minutes, which would have locked clients out exactly under load. It now has normal priority and pauses
  after a mismatch.

## The admin port

It was first an ordinary aggregating HTTP server with a 16 KiB limit. Restores need bodies of 24 MiB, and raising the
limit would have let 256 strangers hold 6 GiB. Reading now pauses after the headers until they are authorized.

The check of `Host` against DNS rebinding broke `tutti status --host NAME` on the first real machines. The client now
resolves the name itself, which the certificate's IP address needs too.
