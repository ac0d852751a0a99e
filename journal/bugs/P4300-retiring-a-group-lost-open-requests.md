# P4300: `drain` and `retire` lost or repeated the open requests of services that had left

**Found by** a model that tested requests to the outside on real processes, and had written none of the code.

**How it showed.** Of 15 ordinary requests, 7 to 10 reached the server again. Up to 7 of 15 with `AtMostOnce` were `Lost`, though the server had answered.

**The cause.** A gateway reported only to the group that had last spoken of a request, and posts nothing to a retired one.

**The fix.** If that group is retired or down, a report goes [by its service's route](../one-way-to-a-group.md).

**The test** is `TestAPostForARetiredGroupTakesItsServicesRoute` in `router`.
