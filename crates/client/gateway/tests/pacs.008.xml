<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
  <GrpHdr>
    <MsgId>message-1</MsgId><CreDtTm>2027-01-31T10:00:00+01:00</CreDtTm><NbOfTxs>1</NbOfTxs>
    <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
  </GrpHdr>
  <CdtTrfTxInf>
    <PmtId><EndToEndId>invoice-7</EndToEndId><TxId>pay-1</TxId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>
    <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><IntrBkSttlmDt>2027-01-31</IntrBkSttlmDt>
    <SttlmPrty>URGT</SttlmPrty><SttlmTmReq><RjctTm>16:00:00+01:00</RjctTm></SttlmTmReq><ChrgBr>SLEV</ChrgBr>
    <Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr><DbtrAcct><Id><IBAN>DE50100000000000000001</IBAN></Id></DbtrAcct>
    <DbtrAgt><FinInstnId><BICFI>BNKADEFF</BICFI></FinInstnId></DbtrAgt>
    <CdtrAgt><FinInstnId><BICFI>BNKBDEFF</BICFI></FinInstnId></CdtrAgt>
    <Cdtr><Nm>Creditor Ltd</Nm></Cdtr><CdtrAcct><Id><IBAN>DE91200000000000000001</IBAN></Id></CdtrAcct>
    <RmtInf><Ustrd>Invoice 7</Ustrd></RmtInf>
  </CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>
