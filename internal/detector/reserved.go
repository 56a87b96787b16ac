package detector

// CountReservedWorkers returns how many of a detect node's workers keep the normal CPU priority, and take work first. The
// guaranteed samples are about a fifth of the full rate, so that share serves them while recording saturates the machine
// (journal/cpu-shortage.md).
func CountReservedWorkers(workerCount int) int { return (workerCount + 2) / 5 }
