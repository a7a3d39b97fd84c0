# Importing CSV from cqlsh, DSBulk and spreadsheets

## Problem

`COPY FROM` read every file as RFC 4180 and always removed the apostrophe that `COPY TO` puts before a formula. So cqlsh's
`12\" Mix` kept its backslash, `'+44` lost its apostrophe, and DSBulk's quoted `\"` ended in a parser exception.

## Options

| Option | Why not |
|---|---|
| Treat a backslash as an escape everywhere | Changes `C:\new` in a spreadsheet's file |
| Guess from the first escape sequence | `12\" Mix` is a legal hand-written field too, and a wrong guess changes text silently |
| The CSV library's escape option | It unescapes unquoted fields, which DSBulk does not escape, and cqlsh escapes twice from Python 3.10 on |
| Require a dialect always | Most files read the same in all of them |
| **Read the file in each dialect that can have written it, and refuse if the survivors disagree** | Costs two further passes, on several processors, before the first write |

A fully quoted file with `"'+44"` is either an export of Tutti or literal text from another program. A byte-order mark or an
invisible character would have marked exports, but both reach other programs' values. Mixed line ends do not, and a program
that saves the file again removes the mark along with the guarantee.

## Values inside collections

They were first parsed by the driver's codecs. Those refused the times that cqlsh leaves unquoted and its microseconds, and
silently read a timestamp without an offset in the local zone, one before 1582 in the Julian calendar, and a number as a raw date.
Registering other scalar codecs does not reach into tuples, and the driver's tokenizer ends a time at its first colon. So
`CompositeText` reads and writes the structure, and the scalars follow the rules of columns.

## Verification

At first neither cqlsh nor DSBulk could be installed. The files were written by the libraries that they use, with the settings in their
sources: Python 3.11's `csv` behind a copy of cqlsh's escaping rules, and univocity-parsers 2.9.1.

| Input | Result |
|---|---|
| 329 awkward strings as a column and in a list, a map and a tuple; both writers, with and without `DIALECT`; exported and imported again | All exact |
| 120 of them alone in a file, from both writers and as RFC 4180, without `DIALECT` | 283 exact, 77 refused as ambiguous |

Later, cqlsh 4.1.7 and DSBulk 1.10.0 exported a table of Tutti with 133 rows, 26 column types and a static column, and each file was imported and compared as bytes.

| Export | Result |
|---|---|
| cqlsh with a header; without one and with `DIALECT` | Exact, but for a `double` that cqlsh had rounded. cqlsh itself failed on a null inside a tuple or user-defined type |
| DSBulk with Base64 blobs and a header; with hexadecimal ones and none; both with `DIALECT` | Exact, but for null frozen lists, which DSBulk writes as empty ones |
| Without `DIALECT`: cqlsh without a header; DSBulk with Base64 | Refused, with the remedy |

cqlsh's dates and timestamps outside the years 1000 to 9999 are refused. Older exports of Tutti that contain an escaped formula need `DIALECT = 'tutti'`.
