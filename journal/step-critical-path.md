# A price for each further replica
