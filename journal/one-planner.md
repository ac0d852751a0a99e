# One planner
