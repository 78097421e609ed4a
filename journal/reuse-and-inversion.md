# Reuse and inversion

## Inversion

Only a response that is opposite to the common one counts as a flip.
