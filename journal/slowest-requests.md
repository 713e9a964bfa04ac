# The slowest requests
