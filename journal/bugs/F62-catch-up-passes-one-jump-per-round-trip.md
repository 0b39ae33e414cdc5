# F62: An idle replica converges after 46 to 120 s if its peers restarted meanwhile

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ManyBacklogsTest.JumpsCostNoRequests`

## Symptom

A replica that lacked under 100 KB took 46 s after two restarts of its peers, and over 120 s after six.

## Cause

A restart or a seal makes a stream's sequence jump by millions. The replica sized its requests by the width of their ranges, so one jump filled the windows of both sources for a round trip.

## Fix

A status names the next 16 jumps of each backlog that its recipient lacks, and a request counts each as one entry.

One request per stream until a reply shows a dense range would not suffice: each request would still claim a whole reply of the window, so 512 streams would pass about four jumps per round trip.

## Cost

Up to 1.3 KB per status while a peer lags. Release 0.6 ignores the field and names no jumps, so catch-up from or by it stays slow.

## Related report

On release 0.6, a node needed 36 s to become healthy after six minutes of absence beside 1,000 conditional writes per second. With this fix, one run
with four minutes and 228,000 such writes took 4 s. That run was not repeated without the fix, so the cause is not established.
