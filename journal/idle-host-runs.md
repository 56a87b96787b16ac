# Scenario runs that had failed without a trace

To be completed with the runs of the final code.
