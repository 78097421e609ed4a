# `explain` called a small update of 0.2.0 zero

Status: fixed

Found by a model-run tester of the operator's tools. After an upgrade, a stored `norm_too_small` refusal of a nonzero update read "the update is zero", without its ratio.

Cause: 0.2.0 refused a norm below a minimum ratio. Later releases use the same reason only for a zero update, and replaced its text.

Fix: only 0.2.0 stored a limit with this reason, so a refusal with a limit gets that release's detail and advice.

Test: `TestReportOfSmallNormKeepsTheStoredRatio`.
