# A timestamp with an abbreviated year was stored in the first century

**Found by** a model-run comparison with Cassandra 5.0.9, which refuses such text.

**Symptom.** `'24-01-01'` was stored as the year 24, and `'01-02-03'` as the year 1.

**Cause.** `Temporals.DATE` accepted a year of one digit. **Fix:** it needs four, as the type `date` did. **Cost:** none.

**Test.** `ReadWriteTest.refusesTimestampWithAbbreviatedYear`.
