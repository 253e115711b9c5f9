"""Sends requests to a deployment, breaks its nodes, and writes down what happened. It judges nothing."""
