package health

import apiv1 "meridian/api/v1"

func checkModules(_ *view, g *group) {
	switch m := g.Load.GetModules(); {
	case m.GetBytes() > m.GetBudget() && len(m.Ids) > 1:
		g.report(apiv1.Problem_PROBLEM_MODULES_OVER_BUDGET, "its %d modules need %d MiB and its budget is %d, so they take turns in memory and their calls wait: "+
			"run meridian rebalance, or raise it with meridian modules --budget", len(m.Ids), m.Bytes>>20, m.Budget>>20)
	case m.GetWaiting() > 0:
		g.report(remark, "%d of its services wait for its replicas to compile or load their modules", m.Waiting)
	}
}
