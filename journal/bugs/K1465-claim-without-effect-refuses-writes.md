# K1465: The claim of a write without effect refuses other writes

- **State:** open
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `UncertainArrivalTest.WriteSucceedsAfterRefutedConditionalWrite`

## Symptom

Among requests without timestamps that waited in paused nodes:

- A refuted conditional write makes a plain write of its cells get `WriteTimeout`, in 4 of 6 cases.
- Of 18 `IF NOT EXISTS` that lost, 12 got `WriteTimeout` instead of `[applied] = false`.
- Both of two conflicting requests in different regions get `WriteTimeout`: an append with a condition and a plain removal did in 76 of 80 cases.

No refused write has an effect. Before claims, the first two got their results.

## Cause

A claim precedes the evaluation of its condition, and stays at each acceptor that granted it. One refusal fails the write, and two claims each reach their own region first.

## Fix

[K1464](K1464-claims-refuse-equal-collections.md) fixed the pairs in which one request makes no claim. Two claims cannot wait for each other in the same way. Not built:

- Accept two grants beside one refusal. An acceptor that runs release 0.6 or has evicted the other claim would outvote the one that knows of the conflict.
- Release a claim without effect. That helps only a request which arrives afterwards, unless claims also wait in the order of their versions.
  In the test, the refuted condition has also tested the cell, so its ballot's barrier would refuse the lower write even with a timestamp.
- Let conditional writes make no claim, and check their interval at the proposer. That would end the first two symptoms. But a ballot does not show its connection, so pipelined conditional writes of one cell would refuse each other.

None of these was tried. A conditional write that has committed also still refuses the next uncertain write of its own connection. Since [claims are barriers](../arrival-claims.md#the-claim-is-a-barrier),
both requests were refused in 7 to 13 of 441 pairs of writes without timestamps on one machine.

## Cost

None yet.
