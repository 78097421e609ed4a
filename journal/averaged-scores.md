# Averaged scores
