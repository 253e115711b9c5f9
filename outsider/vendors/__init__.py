"""Hospitals with their own cabinets behind a vendor's REST API. See ../README.md."""
