# Recommended driver settings
