# Honest credit

The scores of protocol version 6.

## Effects

## Signatures

## Repetitions
