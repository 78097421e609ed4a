# An upgrade without a pause made the period 8 times as long

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** Three rounds after the interrupted one the period was 16 s instead of 2 s, and the alert blamed the links. The vote to resume took one such round.
- **Cause:** The rule of version 5 takes rounds without accepted updates for an overload, and the rounds that wait for the vote accept none.
- **Fix:** Their statements must stay as they are, because 0.5.0 may have signed the same round. So nodes time those rounds with `round_period` whatever the exponent, and the vote for
  version 6, which only this release signs, resets the state of a running network.
- **Test:** `TestRoundsThatAwaitTheUpgradeHaveTheConfiguredPeriod`, `TestUpgradeWithoutAPauseResetsThePeriod`.
- **Cost:** The documents of those rounds still show an exponent. A network that needed a longer period and upgrades without a pause starts again from `round_period`.
