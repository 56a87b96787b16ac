// Package search measures searches of recorded video on a running cluster, and their effect on its recording and alerts.
// Its test skips unless FAIRCAM_SEARCH_CAMERAS is the number of simulated cameras. `make benchmark-search` runs 6,000, which
// needs 16 CPUs and 5 GB of temporary files.
package search
