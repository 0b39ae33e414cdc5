# The deterministic simulation.
