# The console's faults, and draining from it

A model that used the console of 4810e2f4 in Chromium found eleven faults. Nine new tests in `faults_test.go` failed on the old page, and an older test gained a check.
Most were mended where they showed. These had a choice:

| fault | chosen | not chosen |
|---|---|---|
| a service that was pinned during a preview was moved | the pin is part of the preview's digest, so the registry refuses the order in its own entry | a check by the page just before the order, which leaves a race |
| a tenant's paused move counted as running | the status counts paused moves | counting in the page, which sees only its token's moves |
| long addresses all read the same | they wrap | an ellipsis in the middle: `eu-west` and `us-east` are there |
| a log slid away while it was read | the text is held until it is scrolled to its end | keeping a line in place, which fails once that line is dropped |
| the keyboard's focus fell to the page | `render` gives it back to the row with the same subject | keyed patching: moving an element loses its focus too |

**A drain** is the command's two requests, behind the dialog that every order has: close the group, and then send the previewed order. If that is outdated, the group stays closed and the dialog shows a new preview.
The page doesn't repeat `Drain` to learn when the group is safe to retire, as the command does. That request also closes the group, so a page left open would undo another operator's undo.
