# Test of outside systems
