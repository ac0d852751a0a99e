package grid

// TooManyExports is a replica's refusal of an export whose account has its share of the images.
const TooManyExports = "your exports that are under way hold their share of its checkpoints"
