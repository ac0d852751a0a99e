# In the console, a click hit something else

**How it showed.** A new order slid under the resting pointer, and "Cancel all" cancelled that one. A double click on Pause also resumed. The list of services was held under the pointer with no word of that, and on a phone for good.

**The cause.** The page is redrawn twice a second, and a click went to whatever was there. A finger leaves an element hovered.

**The fix** ([`pointer.js`](../internal/gateway/console/web/pointer.js)). Both lists keep their rows in place while a mouse is over them, and say when that hides a change. An alert can still shift the whole page.
So a button that acts with no question does nothing if it isn't the one on which the pointer came to rest, and the page says why. It also ignores the second half of a double click.

**What it costs.** Now and then a second click. A finger has no resting place, so a row that moves just before a tap can still take it.

**The tests.** Those of `console/pointer_test.go`, which use the browser's mouse.

**Found by** a model that tested the console in a browser, and had written none of the code.
