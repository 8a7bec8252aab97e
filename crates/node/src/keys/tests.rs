use tempfile::TempDir;
use tidemark_types::SecretKey;
use tidemark_types::files::{write_key, write_secret};

use super::*;

#[test]
fn a_share_is_erased_only_once_it_is_finished() {
    let scratch = TempDir::new().unwrap();
    let config = &Config {
        data_dir: scratch.path().join("data"),
        key: scratch.path().join("validator.key"),
        coin_share: scratch.path().join("coin.share"),
        ..Config::default()
    };
    let (key, share) = (SecretKey::from_seed([0; 32]), vec![7; 32]);
    write_key(&config.key, &key).unwrap();
    write_secret(&config.coin_share, &share).unwrap();
    let folder = KeyFolder::open(config, Hash::ZERO, &key.public()).unwrap();
    let erasure = Erasure {
        ended_before: 1,
        shares: vec![share],
    };
    // A share is needed again if a later council goes back to its coin.
    folder.release(&erasure.shares);
    folder.release(&[]);
    folder.end(&erasure).unwrap();
    assert!(config.coin_share.exists());
    folder.release(&erasure.shares);
    folder.end(&erasure).unwrap();
    assert!(!config.coin_share.exists());
}
