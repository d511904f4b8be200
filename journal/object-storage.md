# Object storage: the client, token files in a bucket, and archives as sources

## The problem

A run had no backup, and every worker that might host stage 0 needed the whole corpus on its disk. A replacement could not compute before that copy had finished.
The executable must keep linking only against Debian's base system, and neither Debian 12 nor 13 packages an S3 SDK.

## The client

libcurl is in `libfarpipe_http.so`, which only sends a request and returns the response. Signing, retries and XML (expat, static) are in the executable, where they are tested without a server.

### Who signs

A probe against SeaweedFS 4.18 gave these results before this work:

| request | libcurl 7.88.1's signer | 8.14.1's |
| --- | --- | --- |
| Multipart upload of 200 MB; full and ranged reads | Right | Right |
| `?uploads` without `=`, an unsorted query, a raw `/` in a query, headers that share a prefix | **403** | Right |
| `%2B` in a query, as in a continuation token | Right | **403** |
| A raw `=` in a key | **403** | **403** |

The second and fourth rows are avoided by encoding. The third cannot be: the server chooses continuation tokens and upload IDs. `start-after` could replace the token, but then
holds the user's keys, and cutting it before a `+` makes no progress through more than 1,000 keys under `c++/`. So `SignRequest` signs, in 35 lines on OpenSSL's HMAC. It matches AWS's
published example, and SeaweedFS accepts it for a key with `+ = % & ? # <`, a space and UTF-8. It also lets the client adopt the server's clock after a refusal, so wall clocks still affect nothing.

### Other decisions

| question | choice | reason |
| --- | --- | --- |
| Integrity of uploads | A signed `Content-MD5`, and `UNSIGNED-PAYLOAD` | SeaweedFS accepts wrong SHA-256 and CRC32 headers. One hash costs less than two |
| Is an object absent? | A `GET` of one byte | The 404 of a `HEAD` has no body, so a missing bucket would look like an empty archive, and the run would begin at step 0 |
| A completion whose response is lost | After `NoSuchUpload`, compare the object's ETag with the MD5 of the parts' MD5s | The size alone would accept an older object |
| Parts | 8 MiB, one at a time | Bounded memory. The archive paces its uploads anyway |
| A missing directory | Empty only if its parent exists, and it has not been seen before | An unmounted volume must not look like an empty archive |

An upload of 119 MB to SeaweedFS on loopback took 1.7 s, of which the client used 0.29 s of CPU time, with a peak of 23 MiB.

## Token files

The run's ID covers every token, and rows are drawn from the whole corpus at random.

| option | verdict |
| --- | --- |
| Copy each file to the disk on first use | A step touches nearly every file, so this downloads the corpus |
| Identify the data by its ETags | Other run IDs than local files, and no check of a range |
| An index object beside the shards | Needs write access, and a step for data that `prepare` did not write |
| **The block digests in the run's `inputs/`** | Chosen. That directory is already replicated, repaired and archived. The object's digest is the source's digest, so a wrong index cannot give the run's ID |

The index has 16 bytes per 65,536 tokens, or 7 MB for 30 billion. Its key covers each file's name, size and ETag. Keying it by the recorded token counts and first tokens would also
serve a run that began on local copies, but a fork to files that were edited after their first 1,024 tokens would then take the old index.

A worker of stage 0 asks its `--join` addresses for the index before it reads the corpus. Workers of other stages wait for its replication, for 60 s and a further second per 5 MB.
Without that wait, all 24 workers of a new run would read the corpus at once.

**The first reading has no digest to check against.** TLS covers it. On `http://`, a flipped bit would have become part of the run's ID, and every later read would have failed.
The ETag is no general remedy: it is an MD5 only for some objects, and never of a range. So two copies must agree, and the second is split at another offset, in case the damage has a fixed position.

**Code that skips unusable files had to learn about outages.** `ReadCandidates` takes a file that fails to open for one that is still being copied, and `EstimateRms` returns 0.
With a failed request, the first would have dropped a file from a fork, and the second would have changed the run's default settings. Both now rethrow `RemoteReadError`.

**A silent server was first reported as a hung job.** With a proxy that never answered, `status` said for 185 s only that forward jobs had not returned, and a guest's compute thread was blocked for its
home stage too. The request's own timeouts add up to 90 s, and the job's is 10 s. A worker now waits 6 s for a block, reports the URL, and leaves the download running.

**The check of a live fork waited for the bucket** without output, so a rollback could have taken effect hours later. It now fails with the request's error. An outage that begins while it reads new files still makes it wait.

### The cache

One unlinked file is written as a ring, with an index in memory, and each value is checked against its digest when it is read. Nothing is left after a kill, no lock is shared between processes, and a full
disk only costs downloads. LRU would gain nothing, since the order is a permutation. A persistent cache would help only a corpus that fits, which a restart refills as it trains.

### Measurements

`train` on the real corpus (119 MB), a model of width 32, 16 sequences of 2,048 tokens per step, one thread, on a loaded machine; one run each. The proxy adds 50 ms to each request, the endpoint is `http://`,
and the cache has 16 MiB. All runs have the same digests.

| case | wall time, s | requests | MB | peak MiB | seconds per step |
| --- | --- | --- | --- | --- | --- |
| Local files, 6 steps | 3.7 | | | 54 | 0.44 to 0.50 |
| The bucket, a new run | 7.5 | 290 | 253 | 167 | 0.54 to 0.58 |
| The bucket, with the index and an empty cache | 5.4 | 124 | 15 | 67 | 0.44 to 0.48 |
| Opening the data with the index (`--dry-run`) | 0.67 | 11 | 0.4 | 56 | |
| The first reading alone, without the proxy; from the local disk | 1.09; 0.07 | | 238 | 135 | |

Without read-ahead, 16 requests would add 0.8 s to each step (computed). The validation step took 0.5 s longer than on local files, so its rows are now read ahead too.

### What stands in the way

Each row downloads a whole block: 32 times its own size at 2,048 tokens. That is 8 MiB per step of `fenmark`, or 7 Mbit/s at 10 s per step, and it grows with the number of sequences. A second
level of digests, per 4,096 tokens, would cut it tenfold, and make the index eight times as large. The other limit is that every start downloads all initial weights for their digest. Skipping that for a stored
run would accept other weights in the command without a word.

## Archives as sources

`SourceArchive` writes the archive's history and inputs to a temporary directory, so the code that selects tokenizers, validation files and forks needed no second version. Only commits and states come from the reader.
`evaluate` now runs all microbatches through one stage before it loads the next. It loads on demand only from an archive, because a running job deletes its newest commit within seconds.

`fenmark`'s step of 259 MB, from the output directory and from SeaweedFS on loopback, one run each on a loaded machine. The losses and the exports are equal.

| command | directory: seconds, peak MiB | bucket: seconds, peak MiB |
| --- | --- | --- |
| `evaluate` | 0.5, 307 | 1.7, 120 |
| `generate` | 0.3, 338 | 2.4, 237 |
| `export` | 0.4, 94 | 1.9, 114 |
| `fork --output` | 0.4, 70 | 2.6, 118 |

One request is in flight at a time, which gives 100 to 150 MB/s here. Downloading the next stage while the current one is used is the next step for large models.

## Behaviour in 0.4.0

| variable | key in the profile | default |
| --- | --- | --- |
| `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN` | `aws_access_key_id`, `aws_secret_access_key`, `aws_session_token` | Anonymous requests |
| `AWS_ENDPOINT_URL_S3`, `AWS_ENDPOINT_URL` | `endpoint_url`, also under `s3` or in a `services` section | AWS. Another endpoint gets the bucket in the path |
| `AWS_REGION`, `AWS_DEFAULT_REGION` | `region` | `us-east-1`, or the region that the server names |
| `AWS_CA_BUNDLE` | `ca_bundle` | The system's certificates |
| `AWS_MAX_ATTEMPTS` | `max_attempts` | 8 for each request, with jittered backoff |
| `FARPIPE_S3_TIMEOUT_MS` | | 30000. An attempt fails after so long without progress |

The profile is `AWS_PROFILE`, or `default`, in `AWS_SHARED_CREDENTIALS_FILE` (`~/.aws/credentials`) and `AWS_CONFIG_FILE` (`~/.aws/config`). Keys that another program
renews in that file take effect within a second. An instance's metadata address, roles, SSO and `credential_process` are not used. libcurl's proxy variables apply.

- **A new run reads the corpus once,** in `train`, in `launch`, or on each of the first workers of stage 0 and those without `--stage`. That gives a digest for each block of 65,536 tokens.
  After a fork to other files, which reads them too, the same holds for those.
- **Later starts do not.** The digests are part of the run's record. A restart, a replacement, a standby and a restore from the archive read only each file's first 64 KiB, and
  then the blocks that they train on. They read a source again if one of its objects has another name or ETag, or if the run has only had local copies.
- **Each sequence downloads its block,** 128 KiB with 16-bit tokens, unless that is cached. That is 8 MiB for a step of 64 sequences. The blocks of the next step are read ahead.
- **The cache** is an unnamed file of at most `data.cache_mib` in `TMPDIR`, or else `/var/tmp`. It takes at most a quarter of the free space, and ends with its process.

| event | result |
| --- | --- |
| A block arrives damaged | It is downloaded again |
| An object has changed or is gone | Its other content is never trained on. The run stops and names it; restore it, and start again |
| The bucket is unreachable | `train` waits, and logs why. A worker that gets no block within 6 s hands stage 0 to a replica that can read, or else the run stalls, and `status` has the cause. It continues by itself |
| It is unreachable at the start | A worker waits. Other commands fail, and so does the check of a live `fork` |

An `http://` endpoint has no protection in transit, so whatever has no digest yet is read until two copies agree. That doubles the first reading.

Every worker with `data.initial_weights` downloads all of them at each start, to compute their digest. It needs them only until its stage has a checkpoint.

### Reading an archive

`export`, `evaluate` and `generate` take an archive, in a bucket or a directory, in place of an output directory. The default is its newest step. If the origin of the last fork has not arrived,
they list the steps that `--step` can name instead. They write nothing to it, verify
every state, and hold the optimizer's state of one stage at a time. `evaluate` needs `--data` if the run's validation files are not at their recorded paths.
