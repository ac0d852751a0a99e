# Four groups on separate machines, after the redesign

**The question.** On 32 cores, 28 replicas share the CPUs and one disk, so a run there can't say whether the main job holds at the brief's load. With a machine of 4 cores for each replica,
d62a20c refused a quarter of the calls of `four-groups`, took 45 s for its moves, and stalled for 21 s. Does the redesign carry that load, and if not, what is in the way? And how far is a group from 120,000 calls/s?

The smallest cluster that answers this has 28 machines of 4 cores, one of 8 for the generator, one of 8 for the gateways, and one of 2 for the registry.
