# Waves of saves

## The problem

On six servers, 6,000 states of 2 MB were offered within one notice. The logs took the bytes of about 4,700, but only 2,163 became whole. Every machine had two states under way, and gateways gave their clients turns piece by piece, so all states grew together.
