# A9: Idle connections to a proxy port end `launch`

**Found by** an independent model's test.

**How it showed.** A few hundred idle connections used up the link proxy's descriptors, and the run ended.

**Cause.** The proxy kept every connection that had sent no request, and took a failed `accept` as fatal.

**Fix.** It closes the oldest connection without a request once there are too many, as workers do. A failed `accept` or `socket` gives one warning and is retried.

**Test.** `test_idle_connections_to_a_proxy_port_do_not_end_launch`.
