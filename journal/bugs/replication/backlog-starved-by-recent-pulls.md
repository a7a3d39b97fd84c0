# Recent differences starved a range's backlog

**Found by** the simulator: seed 93100283 of `OLD_DISKS`, soon after the random faults began to include long outages.

**Symptom.** Five replicas did not converge within 180 s. Each kept pulling a few rows from some peers, and never pulled the one that had been away.

**Cause.** A range has one pull at a time, and the lane of recent differences chose first. Two links that always differed kept the range busy. The complete HLC time
then stood still, so each of those pulls scanned the whole outage, and was slow enough for the other link to differ again.

**Fix.** The lane of backlogs chooses first. It has its own limit of running pulls, so the other ranges' recent differences do not wait for it.

**Test.** `PullFairnessTest`.
