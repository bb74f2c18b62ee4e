# The memory of an idle link

## Problem

A host with 2,000 idle links needed 141 MiB, against a target of 100. `heaptrack` on 1,000 DTLS sessions with their record buffers released showed 41 KiB for each:

| part | KiB |
| --- | --- |
| libssl's buffer of handshake messages, which DTLS keeps until the session ends | 21.3 |
| The `SSL` object | 7.4 |
| Two AES key schedules | 2.1 |
| The peer's certificate and all else | 10 |

## Options

| option | result |
| --- | --- |
| **Return the buffer's zero pages to the kernel** | Chosen. `idle-links-1250` fell from 90.0 to 70.9 MiB, one run each: 16 KiB a link. An allocation hook finds the buffer by its size, and no byte changes, so another libssl at worst saves nothing |
| Export the keys, free the `SSL` object and write the records ourselves | Not built. It would leave about 3 KiB and skip libssl's CPU time for each packet, but the record layer would no longer be a library's |
| Close idle sessions | Not built. The 16 checks a second would each need a handshake, which exceeds 1% of a core |
