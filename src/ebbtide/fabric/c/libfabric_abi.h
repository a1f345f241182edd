/* The part of libfabric's binary interface that we use, on 64-bit Linux. A test compares it with libfabric's headers.
 * Members whose names begin with _ stand for ones that we leave zero. */
#pragma once
#include <stddef.h>
#include <stdint.h>
#include <sys/uio.h>

#define BIT(n) (1UL << (n))
enum {
    FI_MSG = BIT(1), FI_RMA = BIT(2), FI_TAGGED = BIT(3), FI_ATOMIC = BIT(4), FI_ORDER_SAS = BIT(8),
    FI_RECV = BIT(10), FI_SEND = BIT(11), FI_MULTI_RECV = BIT(16), FI_REMOTE_CQ_DATA = BIT(17), FI_PEEK = BIT(19),
    FI_COMPLETION = BIT(24), FI_INJECT = BIT(25), FI_HMEM = BIT(47), FI_LOCAL_COMM = BIT(51), FI_REMOTE_COMM = BIT(52),
    FI_READ = BIT(8), FI_REMOTE_READ = BIT(12), FI_CLAIM = BIT(59), FI_CONTEXT = BIT(59), FI_DIRECTED_RECV = BIT(59)
};
enum { FI_CLASS_FABRIC = 1, FI_CLASS_DOMAIN, FI_CLASS_EP, FI_CLASS_AV = 11, FI_CLASS_CQ = 14, FI_CLASS_CNTR };
enum { FI_CLASS_MR = 12, FI_MR_VIRT_ADDR = BIT(4), FI_MR_ALLOCATED = BIT(5), FI_MR_PROV_KEY = BIT(6) };
enum { FI_CQ_FORMAT_CONTEXT = 1 };
enum { FI_AV_TABLE = 2, FI_PROGRESS_MANUAL = 2, FI_RM_ENABLED = 2, FI_EP_RDM = 3, FI_THREAD_DOMAIN = 3 };
enum { FI_ETOOSMALL = 257, FI_EAVAIL = 259, FI_ETRUNC = 265 }; /* its other errors are those of errno.h */

/* A table of calls is its size, and then pointers. */
#define TABLE(name, ...) struct name { size_t size; void __VA_ARGS__; }
TABLE(fi_ops, *close, *bind, *control, *ops_open, *_[2]);
TABLE(fi_ops_fabric, *domain, *_[5]);
TABLE(fi_ops_domain, *av_open, *cq_open, *endpoint, *scalable_ep, *cntr_open, *poll_open, *stx_ctx, *srx_ctx,
      *query_atomic, *_[2]);
TABLE(fi_ops_mr, *reg, *regv, *regattr);
TABLE(fi_ops_ep, *cancel, *getopt, *setopt, *_[4]);
TABLE(fi_ops_cm, *_0, *getname, *_[7]);
TABLE(fi_ops_rma, *read, *readv, *readmsg, *write, *writev, *writemsg, *inject, *_[2]);
TABLE(fi_ops_msg, *recv, *_0, *recvmsg, *send, *_1[2], *inject, *_[2]);
TABLE(fi_ops_tagged, *recv, *recvv, *recvmsg, *send, *sendv, *sendmsg, *inject, *senddata, *injectdata);
TABLE(fi_ops_av, *insert, *_0[2], *remove, *lookup, *_[2]);
TABLE(fi_ops_cq, *read, *readfrom, *readerr, *_[3], *strerror);
TABLE(fi_ops_cntr, *read, *readerr, *_0[2], *wait, *_[2]);

/* An object is its class and its common calls, and then pointers to its own tables. */
struct fid { size_t fclass; void *context, *ops; };
#define OBJECT(name, ...) struct name { struct fid fid; void __VA_ARGS__; }
OBJECT(fid_fabric, *ops, *_);
OBJECT(fid_domain, *ops, *mr);
OBJECT(fid_ep, *ops, *cm, *msg, *rma, *tagged, *_[2]);
OBJECT(fid_av, *ops);
OBJECT(fid_cq, *ops);
OBJECT(fid_cntr, *ops);

struct fid_mr { struct fid fid; void* mem_desc; uint64_t key; };
struct fi_rma_iov { uint64_t addr, len, key; };
struct fi_msg_rma {
    const struct iovec* msg_iov;
    uint64_t _0, iov_count, addr;
    const struct fi_rma_iov* rma_iov;
    uint64_t rma_iov_count;
    void* context;
    uint64_t _;
};
struct fi_cq_attr { uint64_t _0[2]; int format, _[5]; };
struct fi_msg { const struct iovec* msg_iov; uint64_t _0, iov_count, addr; void* context; uint64_t _; };
struct fi_msg_tagged {
    const struct iovec* msg_iov;
    uint64_t _0, iov_count, addr, tag, ignore;
    void* context;
    uint64_t data;
};
struct fi_cq_tagged_entry { uint64_t _[6]; }; /* the start of an fi_cq_err_entry */
struct fi_cq_err_entry {
    void* op_context;
    uint64_t flags, len;
    void* buf;
    uint64_t data, tag, olen;
    int err, _0;
    uint64_t err_data, _;
};
struct fi_av_attr { uint64_t _0[3]; char* name; void* map_addr; uint64_t _; };
struct fi_tx_attr { uint64_t caps, _0[2], msg_order, _1, inject_size, size, iov_limit, rma_iov_limit, _; };
struct fi_rx_attr { uint64_t caps, _0[2], msg_order, _1[2], size, iov_limit; };
struct fi_ep_attr { int type, _0[3]; uint64_t max_msg_size, _1[4], mem_tag_format, tx_ctx_cnt, rx_ctx_cnt, _[2]; };
struct fi_fabric_attr { uint64_t _0; char *name, *prov_name; uint32_t _1, api_version; };
struct fi_domain_attr {
    uint64_t _0;
    char* name;
    int threading, control_progress, data_progress, resource_mgmt, av_type, mr_mode;
    uint64_t mr_key_size, cq_data_size, _2[2], tx_ctx_cnt, rx_ctx_cnt, max_ep_tx_ctx, max_ep_rx_ctx, _[11];
};
struct fi_info {
    uint64_t _0, caps, mode, _1[6];
    struct fi_tx_attr* tx_attr;
    struct fi_rx_attr* rx_attr;
    struct fi_ep_attr* ep_attr;
    struct fi_domain_attr* domain_attr;
    struct fi_fabric_attr* fabric_attr;
    uint64_t _;
};
