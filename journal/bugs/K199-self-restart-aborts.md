# K199: A node that restarts itself can abort instead

- **State:** fixed
- **Found by:** a cluster test that failed now and then
- **Test:** `tests/unit/server/process_control_test.cc`

## Symptom

A node that had found its disk to be an old copy ended with `Resource temporarily unavailable` (P7.1). Release 0.4 did so
once too. The first guess was a limit on threads, but the machine was far from any.

## Cause

While one thread is in `execv`, Linux fails `clone` with `EAGAIN` in every thread that shares its file system state.
`std::thread` throws, and the process aborts before the new image starts.

## Fix

The restarting thread calls `unshare(CLONE_FS)` first. Where a sandbox forbids that call, the race remains and the service
manager has to restart the node.

## Evidence

The test failed before the fix, and passes with it.
