# A transfer of over half a period plus the grace period loses updates in every round

Status: fixed

**Found by** a model-run check in the simulator, with `transfer/overload`.

**Symptom.** If the full nodes' links need over 105 s at the default period, most updates are `rejected` in every round, although they had a 202. The labs take turns, and `upload_problem` names the cause.

**Cause.** The advice is at most half a period early, and promise 4 bounds the grace period.

No schedule can fix the test's case. Its 30 updates of 3.9 MB each need two holders, so the four full nodes must download at least 56 copies, or 1,750 Mbit.
Their downlinks have 12.8 Mbit/s together. That takes 137 s, which exceeds the whole period of 120 s.

**Attempts.** A lead of up to nine tenths of the period raised the accepted updates from 13 to 14 of 30, because the model of the previous round arrives only half a period before the deadline. A longer grace period
breaks promise 4. What remains is a deadline that follows the measured transfer, on which the nodes would have to agree in a new protocol version. A vote for a longer `round_period` does the same.

Refusing such an update at the API was not built. A node knows that the last round did not fit, but not whether its own update will: that depends on who else publishes, and when.
A refusal would also discard the updates that are accepted now.

**Fix.** A 202 no longer promises anything, and [overload lengthens the period](../period-exponent.md) until the measured transfer fits. The rule of 0.5.0 stopped at half of the weight, and left a third of the updates lost for good.

**Test.** `TestOverloadLengthensThePeriodUntilTheModelMoves`. Without the rule, its first case accepts 14, 13, 10, 11 and 14 updates in rounds 2 to 6, and the model needs 15.
