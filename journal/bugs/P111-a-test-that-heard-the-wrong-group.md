# P111: a test took the registry's frame for a group's answer

**How it showed.** `TestARetiredGroupsKeyReadsNothing` failed once, at a load average of 150: "a group still answers it". The logs showed that all three replicas of that group had refused the key.

**The cause** is in the test. It took any frame from anyone for the answer to its probe, and the thief was still connected to the registry, which may speak to a retired group. Which frame that was is not known.
By reading, a registry's leader makes a link to a retired group anew when a late slice of that group comes.

**The fix.** The thief keeps every frame by its sender, and each check looks at all that the group which it asks has ever sent. A last one looks for an audit trail that came late. No limit or wait has changed.

A second person read the change, and found the test as strict.

**Found by** CI, on a busy machine.
