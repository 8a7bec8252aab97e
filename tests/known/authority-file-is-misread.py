"""Shows that an SSL_CERT_FILE saved with a byte order mark, or in UTF-16, is silently taken as
empty.

The command then tells the user to name the file in SSL_CERT_FILE, which they have done. The
same goes for the second authority in a file joined with no line feed, for which an error that
names the file's fault is enough. --control saves the file plainly.
"""

from rigs import certificates
from rigs.small_mesh import CONTROL, PORT, CannotJudge, Mesh, judge


def main():
    with Mesh() as mesh:
        tls, port = mesh.top / "tls", PORT + 10
        read = certificates.make(tls)
        (tls / "fullchain.pem").write_bytes(read("old.pem") + read("middle.pem"))
        mesh.init(), mesh.start_log()
        flags = "--tls-certificate", tls / "fullchain.pem", "--tls-key", tls / "old.key"
        mesh.start_validator(0, *flags, "--tls-listen", f"127.0.0.1:{port}")
        for i in (1, 2, 3):
            mesh.start_validator(i)
        mesh.ready()

        def status(authorities, **env):
            (tls / "trusted.pem").write_bytes(authorities)
            where = "--mesh", f"https://127.0.0.1:{port}", "--network", mesh.status(0)["genesis"]
            env = env or {"SSL_CERT_FILE": str(tls / "trusted.pem")}
            return mesh.run("status", *where, env=env)

        root, other = read("root.pem"), read("other.pem")
        if status(root).returncode:
            raise CannotJudge("the plain file does not work")
        untrusted = status(other).stderr
        forms = {
            "UTF-8 with a mark": b"\xef\xbb\xbf" + root,
            "UTF-16 with a mark": root.decode().encode("utf-16"),
            "joined with no line feed": other.rstrip() + root,
        }
        misread = 0
        for name, form in forms.items():
            done = status(other + root if CONTROL else form)
            print(f"{name}: exit {done.returncode} {done.stderr.strip()}")
            misread += done.returncode != 0 and (done.stderr == untrusted or "mark" in name)
        (tls / "folder").mkdir()
        (tls / "folder/root.pem").write_bytes(root)
        misread += status(other, SSL_CERT_FILE="", SSL_CERT_DIR=str(tls / "folder")).returncode != 0
        return misread > 0, f"{misread} of {len(forms) + 1} files of authorities were misread"


judge(main)
