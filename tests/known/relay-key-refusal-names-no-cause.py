"""Shows that `tidemark relay` refuses the usual forms of an Ethereum key without saying what it
wants.

A keystore, a line of a .env file and a quoted key each get "does not hold the kind of secret
that is needed here". Taking the file passes, and so does a message that mentions hex. --control
uses plain hex. The endpoint is a closed port of this machine.
"""

from rigs.small_mesh import CONTROL, PORT, CannotJudge, Mesh, judge, sha

KEY = sha("a key for this script")
FORMS = {
    "a keystore": '{{"crypto": {{"cipher": "aes-128-ctr", "ciphertext": "{}"}}, "version": 3}}\n'.format(
        sha("sealed")
    ),
    "a line of .env": f"PRIVATE_KEY=0x{KEY}\n",
    "in quotes": f'"0x{KEY}"\n',
}


def main():
    with Mesh().start() as mesh:

        def said(text):
            (mesh.dir / "relay.key").write_text(text)
            return mesh.run("relay", "--deploy", "--rpc", f"http://127.0.0.1:{PORT + 10}").said

        taken = said(KEY)
        if "relay.key" in taken:
            raise CannotJudge(taken)
        unexplained = 0
        for name, text in FORMS.items():
            words = said(f"0x{KEY}\r\n" if CONTROL else text)
            print(f"{name}: {words}")
            unexplained += "relay.key" in words and "hex" not in words.lower()
        return (
            unexplained > 0,
            f"{unexplained} of {len(FORMS)} key files were refused with no cause named",
        )


judge(main)
