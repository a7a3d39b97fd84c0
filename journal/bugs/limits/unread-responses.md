# Healthy clients were reset in place of clients that did not read

**Found by** a model-run test of limits and access, on real nodes.

**How it showed.** With 1,500 connections that each left 1 MB unread, 713 stayed open, and up to 14 of 20 reads of another client were
reset.

**Cause.** The stall timeout began only at 1 MiB of unsent output. When socket buffers ran short, the node closed whichever connection
wrote next.

**Fix.** Any unsent output starts the timeout. When buffers are short, new output frees its size from the connections without progress for
longest.

**Cost.** One timer per connection with unsent output.

**Tests.** `ClientListenerTest.disconnectsAClientThatDoesNotReadLessThanMaxOutputSize`. The choice under memory pressure was checked on a
real node only.
