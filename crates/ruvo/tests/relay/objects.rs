//! The object store's URLs, quotas and sweeps, with a directory and with S3.

use std::time::Duration;

use reqwest::{Method, StatusCode};
use rusty_s3::S3Action;
use rusty_s3::actions::ListObjectsV2;
use ruvo_client::{Client, Direction};
use ruvo_cluster::LocalCluster;
use ruvo_protocol::limits::{MAX_OBJECT_BYTES, OBJECT_CHUNK_BYTES};
use ruvo_protocol::wire::{self, ErrorCode, GetObjectUrls, ObjectKind, ObjectMethod, request, response};
use ruvo_protocol::{AccountId, ObjectId};
use ruvo_relay::{ObjectStoreConfig, S3Config};

use crate::garage::Garage;
use crate::raw_device::{RawDevice, TIMEOUT, build_cluster_options, start_cluster, wait_until};
use crate::requests::complete_request;

const DAILY_QUOTA: u64 = 200 << 20;

#[derive(Clone, Copy)]
struct Object {
    kind: ObjectKind,
    owner_id: AccountId,
    id: u8,
    size_bytes: usize,
}

impl Object {
    fn new(kind: ObjectKind, owner: &RawDevice, id: u8, size_bytes: usize) -> Self {
        Self { kind, owner_id: owner.account_id, id, size_bytes }
    }

    fn build_content(self) -> Vec<u8> {
        (0..self.size_bytes).map(|index| (index % 251) as u8 ^ self.id).collect()
    }

    fn request_urls(self, device: &mut RawDevice, method: ObjectMethod) -> Result<Vec<String>, ErrorCode> {
        let request = GetObjectUrls {
            method: method.into(),
            kind: self.kind.into(),
            owner_account_id: self.owner_id.to_bytes(),
            object_id: ObjectId([self.id; 16]).to_bytes(),
            size_bytes: self.size_bytes as u64,
        };
        match complete_request(device, &request::Kind::GetObjectUrls(request))? {
            Some(response::Kind::ObjectUrls(answer)) => Ok(answer.urls),
            answer => panic!("expected ObjectUrls, but received {answer:?}"),
        }
    }

    fn upload(self, device: &mut RawDevice) {
        let urls = self.request_urls(device, ObjectMethod::Put).unwrap();
        for (url, chunk) in urls.iter().zip(self.build_content().chunks(OBJECT_CHUNK_BYTES)) {
            assert_eq!(send_http_request(Method::PUT, url, chunk), Ok(Vec::new()));
        }
    }

    /// Returns whether the store has the object's content. It is false only for a status of 404.
    fn is_stored(self, device: &mut RawDevice) -> bool {
        let urls = self.request_urls(device, ObjectMethod::Get).unwrap();
        let chunks = urls.iter().map(|url| send_http_request(Method::GET, url, &[])).collect::<Result<Vec<_>, _>>();
        chunks
            .map(|chunks| assert!(chunks.concat() == self.build_content()))
            .map_err(|status| assert_eq!(status, 404))
            .is_ok()
    }
}

fn send_http_request(method: Method, url: &str, body: &[u8]) -> Result<Vec<u8>, StatusCode> {
    assert!(url.starts_with("http://127.0.0.1:"), "{url}");
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let response = client.request(method, url).body(body.to_vec()).send().await.unwrap();
        match response.status() {
            status if status.is_success() => Ok(response.bytes().await.unwrap().into()),
            status => Err(status),
        }
    })
}

fn put_backup(device: &mut RawDevice, previous_revision_id: u64, objects: &[Object]) {
    let object_ids = objects.iter().flat_map(|object| [object.id; 16]).collect();
    let backup = Some(wire::Backup { revision_id: previous_revision_id + 1, manifest: "manifest".into(), object_ids });
    let put = wire::PutBackup { backup, previous_revision_id, device_list_version: 1 };
    assert_eq!(complete_request(device, &request::Kind::PutBackup(put)), Ok(None));
}

/// Attachments expire after `retention`.
fn start_store_cluster(s3: Option<S3Config>, retention: Duration) -> LocalCluster {
    let mut config = ObjectStoreConfig { s3, sweep_interval: Duration::from_millis(100), ..Default::default() };
    (config.limits.attachment_bytes_per_day, config.limits.attachment_grace_period) = (DAILY_QUOTA, Duration::ZERO);
    let mut options = build_cluster_options();
    (options.spec.object_store, options.spec.retention) = (Some(config), retention);
    start_cluster(options)
}

fn check_transfers(s3: Option<S3Config>) {
    let cluster = start_store_cluster(s3, Duration::from_hours(1));
    let [mut owner, mut reader] = [1, 2].map(|seed| RawDevice::sign_up(&cluster, seed));
    let attachment = Object::new(ObjectKind::Attachment, &owner, 1, 2 * OBJECT_CHUNK_BYTES + 5);
    assert!(!attachment.is_stored(&mut reader));
    attachment.upload(&mut owner);
    assert!(attachment.is_stored(&mut reader));

    // A URL permits one method, chunk and size.
    let last_url = attachment.request_urls(&mut owner, ObjectMethod::Put).unwrap().pop().unwrap();
    let download_url = attachment.request_urls(&mut reader, ObjectMethod::Get).unwrap().pop().unwrap();
    for (method, url, size_bytes) in [
        (Method::PUT, last_url.clone(), 6),
        (Method::PUT, last_url.replace("-002?", "-003?"), 5),
        (Method::PUT, download_url.clone(), 5),
        (Method::DELETE, download_url, 0),
    ] {
        assert_eq!(send_http_request(method, &url, &vec![0; size_bytes]), Err(StatusCode::FORBIDDEN));
    }
    let backup = Object { kind: ObjectKind::Backup, ..attachment };
    for (object, method) in
        [(attachment, ObjectMethod::Put), (attachment, ObjectMethod::Delete), (backup, ObjectMethod::Get)]
    {
        assert_eq!(object.request_urls(&mut reader, method), Err(ErrorCode::PermissionDenied));
    }
    for (id, size_bytes, expected_result) in [
        (2, 0, Err(ErrorCode::Malformed)),
        (2, MAX_OBJECT_BYTES + 1, Err(ErrorCode::LimitExceeded)),
        (2, MAX_OBJECT_BYTES, Ok(128)),
        (2, MAX_OBJECT_BYTES, Ok(128)),
        (3, MAX_OBJECT_BYTES, Err(ErrorCode::QuotaExceeded)),
    ] {
        let urls = Object { id, size_bytes, ..attachment }.request_urls(&mut owner, ObjectMethod::Put);
        assert_eq!(urls.map(|urls| urls.len()), expected_result);
    }

    cluster.apply_to_nodes(|node| node.kill()).unwrap();
    cluster.start().unwrap();
    cluster.wait_until_ready(TIMEOUT).unwrap();
    let mut owner = RawDevice::sign_up(&cluster, 1);
    assert!(attachment.is_stored(&mut owner));
    for url in attachment.request_urls(&mut owner, ObjectMethod::Delete).unwrap().iter().cycle().take(4) {
        assert_eq!(send_http_request(Method::DELETE, url, &[]), Ok(Vec::new()));
    }
    assert!(!attachment.is_stored(&mut owner));
}

fn check_sweeps(s3: Option<S3Config>) {
    let cluster = start_store_cluster(s3, Duration::from_secs(1));
    let mut devices = [1, 2, 3, 4].map(|seed| RawDevice::sign_up(&cluster, seed));
    let mut kept_objects = Vec::new();
    for device in &mut devices {
        let [replaced, kept, pending] = [1, 2, 3].map(|id| Object::new(ObjectKind::Backup, device, id, 100));
        let attachment = Object::new(ObjectKind::Attachment, device, 4, 100);
        [replaced, kept, pending, attachment].into_iter().for_each(|object| object.upload(device));
        put_backup(device, 0, &[replaced, kept]);
        put_backup(device, 1, &[kept]);
        kept_objects.push([(replaced, false), (attachment, false), (kept, true), (pending, true)]);
    }
    for (device, objects) in devices.iter_mut().zip(&kept_objects) {
        for &(object, is_kept) in objects {
            wait_until(|| (object.is_stored(device) == is_kept).then_some(()));
        }
    }

    let url = kept_objects[0][2].0.request_urls(&mut devices[0], ObjectMethod::Get).unwrap().remove(0);
    cluster.administrator().set_account_state(devices[0].account_id, ruvo_node::AccountState::Deleted).unwrap();
    wait_until(|| (send_http_request(Method::GET, &url, &[]) == Err(StatusCode::NOT_FOUND)).then_some(()));
    assert!(kept_objects[1][2].0.is_stored(&mut devices[1]));
}

#[test]
fn directory_serves_exactly_what_a_url_permits() {
    check_transfers(None);
}

#[test]
fn directory_loses_only_expired_and_unused_objects() {
    check_sweeps(None);
}

#[test]
#[ignore = "needs garage in PATH; .ci/run installs it and runs this test"]
fn garage_serves_exactly_what_a_url_permits() {
    let garage = Garage::start();
    check_transfers(Some(garage.config.clone()));
}

#[test]
#[ignore = "needs garage in PATH; .ci/run installs it and runs this test"]
fn garage_loses_only_expired_and_unused_objects() {
    let garage = Garage::start();
    check_sweeps(Some(garage.config.clone()));
}

#[test]
#[ignore = "needs garage in PATH; .ci/run installs it and runs this test"]
fn garage_gets_the_backup_segments_again_that_it_has_lost_or_changed() {
    let garage = Garage::start();
    let cluster = start_store_cluster(Some(garage.config.clone()), Duration::from_hours(1));
    let (bucket, credentials) = (garage.build_bucket(), Some(&garage.credentials));
    let send_action = |method, url: reqwest::Url, body: &[u8]| send_http_request(method, url.as_str(), body).unwrap();
    let (directory, config, texts) = (cluster.directory(), cluster.client_config(), ["deleted", "intact", "changed"]);
    let (phone, recovery_key) = Client::create_account(directory.join("phone"), config, None, TIMEOUT).unwrap();
    let id = phone.open_direct_conversation(phone.account_id()).unwrap().conversation_id;
    phone.enable_backup(TIMEOUT).unwrap();
    let mut segment_keys = Vec::new();
    for text in texts {
        phone.wait_for_acknowledgement(&phone.send_text(id, text).unwrap(), TIMEOUT).unwrap();
        phone.back_up(TIMEOUT).unwrap();
        let listing = send_action(Method::GET, bucket.list_objects_v2(credentials).sign(TIMEOUT), &[]);
        let objects = ListObjectsV2::parse_response(str::from_utf8(&listing).unwrap()).unwrap().contents;
        let mut keys = objects.into_iter().map(|object| object.key);
        segment_keys.push(keys.find(|key| key.contains("backups") && !segment_keys.contains(key)).unwrap());
    }
    let mut bytes = send_action(Method::GET, bucket.get_object(credentials, &segment_keys[2]).sign(TIMEOUT), &[]);
    bytes[0] ^= 1;
    send_action(Method::PUT, bucket.put_object(credentials, &segment_keys[2]).sign(TIMEOUT), &bytes);
    send_action(Method::DELETE, bucket.delete_object(credentials, &segment_keys[0]).sign(TIMEOUT), &[]);
    phone.back_up(TIMEOUT).unwrap();
    drop(phone);

    let recovered = Client::recover_account(directory.join("recovered"), config, &recovery_key, TIMEOUT).unwrap();
    recovered.sync(TIMEOUT).unwrap();
    let messages = recovered.read_messages(id, Direction::Forward, None, 10).unwrap();
    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.text().unwrap())), texts);
}

#[test]
fn directory_url_expires() {
    let mut options = build_cluster_options();
    options.spec.object_store.get_or_insert_default().limits.url_lifetime = Duration::from_secs(1);
    let cluster = start_cluster(options);
    let mut device = RawDevice::sign_up(&cluster, 1);
    let url = Object::new(ObjectKind::Attachment, &device, 1, 1)
        .request_urls(&mut device, ObjectMethod::Get)
        .unwrap()
        .remove(0);
    wait_until(|| (send_http_request(Method::GET, &url, &[]) == Err(StatusCode::FORBIDDEN)).then_some(()));
}
