"""The nights of dumps together with all else that a consortium does meanwhile. It takes too long for the suite."""
