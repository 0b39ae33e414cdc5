# K1301: An idle node refuses a connection's first pipelined write without a timestamp

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** None: the length of a sleep cannot be tested without timing.

## Symptom

On a healthy, idle cluster, 14 of 40 such writes got `WriteTimeout`, because of a write that was acknowledged before they were sent. The fix of F9 introduced it.

## Cause

The loop woke every 10 ms only after the connection's first write without a timestamp, so the arrival of that one was uncertain.

## Fix

It does so while it has any client connection.

## Cost

An idle loop with a client wakes 100 times per second.
