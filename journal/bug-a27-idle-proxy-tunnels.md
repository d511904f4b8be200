# A27: Idle tunnels stall `launch`

**Found by** an independent model's test.

**How it showed.** At `ulimit -n 256`, 178 clients that sent a CONNECT line and then nothing held all descriptors of the proxy, so a restarted worker could not connect.

**Cause.** A9's fix counted a connection only until its request. A tunnel stayed open until its client closed it.

**Fix.** The launcher gives its workers a random token in their environment, and the proxy closes any request without it. Counting half-closed tunnels instead would leave those to a paused worker, and those in each worker's handshake, whose sum can exceed the limit. The token is not derived from the secret, because `--proxy` may name a third party's proxy.

**Test.** `test_proxy_closes_a_tunnel_request_without_its_token`.
