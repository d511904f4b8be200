# T404: Concurrent requests to a subspace export use each other's tokens

**Found by** an independent model's tests.

**How it showed.** With a last stage without layers, over 50 of 64 requests on 4 threads got wrong logits.

**Cause.** That boundary was a hook of the final norm, which gets no keyword arguments, so it read the IDs from an attribute of
the model.

**Fix.** It is a hook on the output of the last layer, which gets the IDs as an argument. The model keeps no state of a call.

**Test.** `test_export_resumes_and_serves_concurrent_requests` runs one request inside another.
