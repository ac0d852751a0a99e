# H4209: one query that scans after many deletes holds its whole group

**Found by** a model that tested tenants and their limits on real processes, and had written none of the code.

**How it showed.** A tenant deleted 4 million keys, and then made one query that scans for the first. Another tenant's call waited 1.4 to 2.9 s.

**The cause.** One `Next` of a view steps over all deleted keys, while the query keeps the machine lane out. It is charged a fixed price.

**It is open.** No fix has been tried. A view's scan could stop after a few thousand steps and say where, so that the query lets the lane in and goes on from there.

**The test** is `TestOneReadOfAViewTakesFewSteps` in `store`, which is expected to fail.
