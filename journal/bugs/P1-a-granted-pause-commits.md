# P1: a pause was granted, and the move was committed

## How it showed

14 of 142 pauses in the phase "following" were granted, and their moves were done a moment later.

## The cause

The registry grants a pause until it has heard of the freeze, which may be on its way by then. Its commit didn't look at the pause.

## The fix

A paused move that turns out to be frozen or prepared is aborted, and its reason says so. Only a decision thaws a service, so it can't stay paused, and of the two decisions
only this one leaves the service where the operator was told that it would stay.

## The tests

`registry`: the story `pausing`, for each of the two messages. `e2e`: `TestAMoveWhosePauseWasGrantedIsNotCommitted`.

## What it costs

Such a move loses its copy, and has to be ordered again. What an entry of the registry does has changed.

**Attacked.** Pauses and resumptions were crossed with freezes in stories. No move was committed while its pause stood.

**Found by** the independent reviews of `f65167d`.
