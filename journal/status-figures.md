# Figures that misled

| figure | cause | change |
| --- | --- | --- |
| `status` gave a ratio of 6.35 where the bytes gave 4.94 | It counted started tasks as messages, and audits and repeated tasks send nothing | A message counts once, when its sender first hands it over. Counting every transmission would hide repeats, and counting at the step's end would lag the bytes by a step |
| `plan` put 48.8 MB per step of 0.77 s on a link of 200 Mbit/s, "busy for 0.00 s" | Mirrors were assumed to fit into idle time | They get the idle time or half of the link, and fewer snapshots are mirrored. That plan now has 1.00 s per step |
| Goodput curve after a fork | One batch size for all steps | Each run of the line has its own |
| A second page missed a stop | The server exited once any page had fetched the end | Each page sends an ID |
| A dead link looked healthy | Relaying works, and only the router knew | A worker reports the sites to which it relays after a failed dial. The link-state records cannot show it, because a large cluster advertises only its rings' sessions |
| Stragglers hid dead workers | Five alerts, in the order of the workers | Sorting alone lets six dead workers hide a full disk, so the page has a line for each kind |
| "9 / 9" with all workers dead | The last answer stayed on the page | Live figures are blanked when the server stops answering |
| The bottleneck jumped | One sample of a balanced pipeline | A mean of 30 s, with a hysteresis of 10 points |

## The HTTP server

It is libevent's `evhttp`, linked statically; `http_server.cc` only adds the limit on connections and the check of the `Host` header. cpp-httplib
was considered and not adopted. Debian 12 builds it as a shared library, which the executable may not need, and it holds a thread for each
connection, so idle clients would need another defence.
