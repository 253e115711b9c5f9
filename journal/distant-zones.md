# A cell over three distant zones

The way to lose a whole site and no order is one cell over three sites, two, two and one. An asynchronous copy would forget doses.
