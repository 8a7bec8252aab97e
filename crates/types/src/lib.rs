//! What Tidemark signs and hashes.
