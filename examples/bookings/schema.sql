CREATE TABLE seats (
    venue text,
    show text,
    seat integer CHECK (seat > 0),
    booking text,
    guest text,
    PRIMARY KEY (venue, show, seat)
);

-- One row for each attempt that has been performed or voided. A void one has no seat.
CREATE TABLE attempts (
    id text PRIMARY KEY,
    seat integer
);
