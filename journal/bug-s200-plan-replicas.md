# S200, S201: `plan` proposes single replicas, and writes what it did not decide

**Found by** an independent model's tests. The 1.3B job got 9 of 24 machines, and a proposal without `[data]` was never validated.

**S200.** The search ranked by time alone, and one site is fastest when the links are the limit. It now ranks first by the number of stages
with one replica. A penalty in seconds was the other option, but no weight is right for every link. So that a good placement with two
replicas is among the candidates, a site is also tried with as many stages as it has pairs of machines, and remaining stages take a spare
machine of any site. The user's own placement no longer wins by having fewer replicas. The report names single replicas and unused machines.

**S201.** The output was the resolved configuration. It is now the unresolved input with the layers, the cluster and the ratios. A twin: the
defaults of `[compression]` were those of the input's ratio, so a file with ratio 1 and `--max-ratio 8` kept the method of an uncompressed
run. They are derived again for each proposed ratio, so the prediction is that of the written file.

**Tests.** `test_each_stage_gets_two_machines_where_they_exist`, `test_output_has_only_given_and_decided_settings`.
