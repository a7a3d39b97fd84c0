# Slow round trips confirmed no clock

**Found by** a model's reading of `ClockMonitor`, and shown in a unit test.

**Symptom.** While all pings took over 500 ms, a starting node refused every request, and a running one refused what needs its clock after 10 s, although all clocks agreed.

**Cause.** An exchange above half of `cluster.max_clock_offset` was discarded, since the peer may have read its clock at any time in it.

**Fix.** A slow sample carries its additional error, which is subtracted from the allowed offset, so it confirms no larger error than a prompt one. It is discarded only if
that error leaves the verdict open. Equal clocks are confirmed at any round trip up to 1.25 s, and up to 2.5 s if the delay is symmetric.

**Cost.** None known.

**Tests.** `ClusterClockTest`: `confirmsCorrectClockBySlowExchanges`, `confirmsNoErrorThatAsymmetricDelayHides`, `replacesSampleOnlyByConclusiveExchange`.
