# The packets of a lone client
