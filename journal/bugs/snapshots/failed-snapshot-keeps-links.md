# A failed snapshot kept its links, and four other faults around buckets

**Found by** a model-run test of e44a114f (the links), and by a model's reading of the code (the others). No data was affected.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a failed snapshot to a bucket, `TRUNCATE` freed no space for an hour | Only a finished upload deleted a part's links | A run that ends, and cannot be continued, tells the nodes to delete the links of its uncopied parts | `deletesLinksOfReleasedPartsOnly`, `asksFurtherCoordinatorsAndReleasesThePartsOfAFailedSnapshot` |
| A snapshot failed if its first two coordinators were down | It asked only those, and always the first one first | It asks up to eight in random order, and stays with the one that answers | The latter |
| A server that requires `Content-MD5` refused every deletion, so retention freed nothing | The SDK sends a newer checksum instead | The SDK's plugin for MD5 | `S3ObjectStoreTest` |
| A shared object whose content the server cannot read failed every snapshot that verified it | A failed read never counted as damage | It does if the retries are used up and the object's head is still served. The file is uploaded again | `replacesObjectWhoseContentTheServerCannotRead` |
| A node whose connection to the bucket hangs delayed the capture by minutes | Its check of the index had only the SDK's timeouts | The check fails after 30 s, twice at most before other replicas take over | None |

**Cost.** One new admin request, `/api/snapshot/release-parts`. A node of an earlier release answers it with an error, and keeps its links for an hour, as all do after a killed command. A node that is down delays the end of a run by up to 5 s.

**Not a bug.** A restore that is killed during its completion finishes by itself, and leaves no marker by which a repetition could recognize its tables. The refusal now says that such a restore is complete.
