"""The faults. Each takes a `Trial`, strikes, demands whatever the documents promise while it lasts, and undoes itself.

They begin from a healthy cluster (`ranked` and `victim` wait for one), so that no schedule asks for more than is
promised.
"""
