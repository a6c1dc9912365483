# Deployment on separate machines

A local cluster shares one page cache, one clock and loopback, so it cannot show that an acknowledged write survives a
power loss, or that the archives and the deployment guide work at all.

## Setup

45 virtual machines, installed from the archives and run as an account that is not root: 5 coordinators, 2 gateways,
7 trusted and 30 untrusted workers with 2 cores and 2 threads each, and a client with 8 cores. The pools were in two
sites, with a 20 ms round trip and 200 Mbit/s between them. Traffic went through tunnels that use the machines' cores,
and processors may differ between machines by up to a factor of 2. The machines had no systemd: nodes were started with
`cordon-node`, and a unit was only checked with `systemd-analyze verify`. Directories were copied without SSH.

## The night

`cordon bench night --cluster DIRECTORY --profile wide --rows 60000 --placement auto,trusted --repeat 3`, at about
commit 56359ac: 685 MB, ingested in 22.4 s and uploaded in 15.1 s. In every run, all 607 output files equal the reference.

| Run | Placement | Makespan | Command | Trusted CPU | Untrusted CPU | Link out | Link in |
|---|---|---|---|---|---|---|---|
| 1, cold JVMs | auto | 22.8 s | 31.4 s | 95.6 s | 547.7 s | 0.29 MB | 10.57 MB |
| 2 | trusted | 37.9 s | 46.1 s | 312.1 s | 0 | 0 | 0.01 MB |
| 3 | auto | 10.6 s | 18.0 s | 42.9 s | 306.2 s | 0.16 MB | 9.77 MB |
| 4 | trusted | 29.1 s | 37.2 s | 289.4 s | 0 | 0 | 0.01 MB |
| 5 | auto | 10.2 s | 14.3 s | 59.3 s | 284.3 s | 0.16 MB | 10.12 MB |
| 6 | trusted | 26.8 s | 32.6 s | 273.3 s | 0 | 0 | 0.01 MB |

The medians differ by a factor of 2.75, where the pools' cores would allow 5.3. With `auto`, neither pool was more than
48% busy and the link carried at most 4% of its rate, so a night this small is not bound by any of the three. CPU times
come from job reports, and leave out compilation and garbage collection, which a local cluster's figures include.

An earlier build reported 12 wrong files, from jobs with no reducer. Splits of equal size keep their listing order, and
the reference listed the client's directory in hash order, so it numbered the parts differently. The reference now lists
in path order.

## Power loss and lost machines

Three clients looped over an ingest of 20,000 rows and a job on it, and noted each acknowledgement. A power loss killed
the processes and dropped unsynced writes. Each check compared every acknowledged file with its source, and every
acknowledged output with a sum computed by `awk`.

| Step, in order | Result |
|---|---|
| Power loss under load: trusted workers, coordinators and gateways, within about a second | All up 11 s after the start; 23 ingests and 21 jobs intact, each with its audit record |
| A trusted worker and the leading coordinator destroyed | The same 44 intact, and the night's 685 MB |
| A user removed, and the new list copied with no restart | That user gets nothing; another still lists files |
| The coordinator replaced by an empty machine; a trusted and an untrusted worker retired, one added, one certificate renewed; a newer build; every node restarted | All up; 44 intact |
| Power loss under load on the whole trusted site at once | All up after 11 s; 34 ingests and 32 jobs intact |
| Another trusted worker destroyed | 66 intact, and the 685 MB; a cold night took 25.5 s and equals the reference |

What this found:

- The gateways' link totals restarted from zero after each power loss, because their file was renamed without an fsync.
  It is now a mapped file that changes in place, and is still not synced.
- The destroyed coordinator took its part of the access log with it.
- A revoked user waits 20 s and is told that the cluster is unavailable, since the refusal comes in the TLS handshake.

As an account that is not root, on 8 cores, `demo` passed from the archive in 117 s, and from a clone of a `file://` URL
in 152 s, build included, with Maven's dependencies already downloaded.

## Decisions

**The audit logs are files with copies on the coordinators, not catalog records.** In the Raft log, each read would become
a replicated write, and the snapshot, which is held in memory, would grow for ever. Copying to one peer needs a timeout
before it can move to the next, so a node sends to every coordinator on another host and waits for the first answer. That
costs up to five copies and one more fsync in series; neither cost was measured. A reader drops duplicates by record ID.

**Pruning carries each node's exported record count.** A copy can arrive between the export and the deletion, and a time
margin would only make that unlikely. `relabel` no longer says that a block never left once the log has been pruned.

**A revoked user passes the handshake**, and each call is refused. A client cannot tell a failed handshake from an outage.

**Reads are recorded at the coordinator**, when it discloses a file's blocks. A worker sees the actual read, but knows
only a blob ID, and would sync a record for each block.

**Coordinators cannot be added or retired.** Ratis can change its membership, but the [old-disk rule](old-disk-rule.md)
counts reports among a fixed set of members, and has no argument yet for a member whose old disk holds an old set.
Replacing a machine under the same name covers a loss.

**`deploy` contacts no host.** Hospitals have their own configuration management, and the output is plain directories.
