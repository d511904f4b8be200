# T29: The HTTP thread reads a descriptor after closing it

**Found by** an independent model's test.

**How it showed.** While clients half-closed their HTTP/1.0 connections, one `export` by address in a few hundred wrote an empty tokenizer file, with status 0.

**Cause.** The server keeps a reference to each bufferevent, to close the oldest connection. libevent closed the descriptor, but that reference kept its read event registered, so the thread read whatever file got the number next.

**Fix.** The reference now owns the descriptor, and is released after each iteration of the event loop: first the events, then the descriptor. `BEV_OPT_CLOSE_ON_FREE` alone would defer the closes until after a burst of accepts, and so defeat the connection limit. The cost is one scan of the connections per iteration.

**Test.** `HttpServerTest.DoesNotReadTheDescriptorOfAClosedConnection`.
