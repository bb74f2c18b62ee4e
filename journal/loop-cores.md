# Cores for the host loops
