# A live row was missing from count(*), DISTINCT and narrow SELECTs

**Found by** a model-run test of CQL, on three healthy nodes.

**How it showed.** In a table with a TTL, a collection, and a clustering value that its row key cannot reproduce (`9.90`, or a user-defined value
whose last field is null), `SELECT *` returned 20 rows and `count(*)` 0.

**Cause.** A replica leaves out a row's unselected atoms after 4 KiB, once one atom has proved that the row exists. Any live atom with a path
counted as proof. But each expiring cell also has a cell with a path in the clustering column, which sorts first and which the coordinator
does not count. The answer so ended before any real element.

**Fix.** The coordinator sends the id of the table's last key column, and only the row marker and elements of later columns prove existence.
The id follows the other fields of the read, behind a flag, and earlier releases ignore both. Their answers then differ from those of an
upgraded replica, and the merge decides or reads whole rows.

**Rejected.** Reading whole rows in every table with such a key: a narrow read of a row above 63 MiB would be refused.

**Cost.** One byte per read. A narrow read of such a row returns all cells of its clustering column, about 40 bytes per expiring element.

**Tests.** `ReadWriteTest.returnsRowWhoseExactClusteringCellsExceedThePartOfARowThatIsReturned`, and the property test
`PartialRowsTest.agreesWithWholeRowsOnExistenceAndSelectedAtomsUnderAnySelection`.
