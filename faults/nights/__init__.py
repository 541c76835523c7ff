"""Nights of dumps amid corrections, drafts, tags and erasures, held against the meaning of writes."""
