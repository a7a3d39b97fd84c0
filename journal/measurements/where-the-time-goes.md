# Where the time goes at full size

## The question

Three nodes on one machine share a disk and have two peers each. What limits the main job on 150 machines, at Zolt's 5.5 million operations/s, with data ten times memory,
through a rack's outage and its catch-up? Six servers rehearse the scripts and give the time that loading takes.
