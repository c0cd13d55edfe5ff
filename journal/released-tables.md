# Tables that the release accepted

Stricter table rules (46dddb7, 9e36693) went through the same reader as the copies in a data directory. A cluster
with an unknown column would not start after an upgrade. Two cases were worse, as nothing failed: an `azimuth`
began to be applied, and `id l2 (m) difc group` gave the DIFC where the release had read the group. Old runs
would have recounted unequal. The new refusal of axes out of reach also stopped `up`, and a description cannot
be edited once it has data, so the changelog's advice to mend the file first could not be followed.

## Options

| option | why not |
| --- | --- |
| Rewrite each copy as a clean table at the first start | It needs the old reader all the same. A copy's name is in the digest that hosts compare, and a recount of a stopped cluster would come before the rewrite. |
| A key in the kept description | Its absence would mean old in `client.toml` and new in a facility file, and a host with an empty disk has neither. |
| Read by the old rules whenever the new refuse | It keeps the misreadings for new tables, and misses the two silent cases. |

In 5d2c38e we chose to let a copy's name say its rules, and to change no stored byte. `up` reads each table both ways. If
the values are equal it takes the old name, so all hosts agree whichever version first saw it. If not, the old
name is taken only where the directory already keeps those banks, or another host reports that digest. The
second is for a host whose disk is replaced: without it, such a cluster could never get a new host.

The costs are a second reading of each table at `up`, and six conditions in the reader. `status` goes on naming
the table for as long as the instrument has that data. An axis out of reach gets no such line, because a command
may have rebinned it since; `halvard check` names it.

The test's fixture and expected values were made by the release itself.

An azimuth was turned with the library's `sin` and `cos`, whose last bit differs between machines. It now uses
our own series, as all other places do.
